//! `torpor completions`: prints a shell's completion script.

use crate::output::print_bytes;

#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args, mut command_line: clap::Command) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command_line, "torpor", &mut script);
    print_bytes(&script)
}
