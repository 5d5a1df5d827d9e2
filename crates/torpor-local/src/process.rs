//! Spawns, finds and signals the processes of nodes.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{self as system, Pid, Resource, Rlimit, Signal};

use crate::Node;

const REPORTED_LOG_LINE_COUNT: usize = 5;

/// One process. Its start time tells it from a later process with the same ID.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Process {
    pub pid: i32,
    start_time: u64,
}

impl Process {
    /// Starts `node` in its own session, where a terminal's signals do not reach it. Unless
    /// `is_detached`, the kernel kills it when this process ends in any way.
    pub fn spawn(node: &Node, is_detached: bool, environment: &[(String, String)]) -> Result<Self> {
        let log_path = node.get_log_path();
        let log = (File::options().create(true).append(true).mode(0o600).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // A node's command alone configures it. The caller's variables are meant for clients.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"TORPOR_") {
                command.env_remove(name);
            }
        }
        command.envs(environment.iter().cloned());
        // SAFETY: the closure makes only system calls, which is allowed between fork and exec.
        #[allow(unsafe_code)]
        unsafe {
            command.pre_exec(move || {
                system::setsid()?;
                let signal = (!is_detached).then_some(Signal::KILL);
                Ok(system::set_parent_process_death_signal(signal)?)
            });
        }

        // The death signal follows the spawning thread, so that thread lives until it has reaped
        // the child.
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name(node.name.clone()).spawn(move || {
            match command.spawn() {
                Ok(mut child) => {
                    let _ = sender.send(Self::identify_child(child.id() as i32));
                    let _ = child.wait();
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        })?;
        receiver.recv()?.with_context(|| format!("cannot run {}", node.command[0]))
    }

    fn identify_child(pid: i32) -> io::Result<Self> {
        let entry = procfs::process::Process::new(pid).map_err(io::Error::other)?;
        let process = Self { pid, start_time: entry.stat().map_err(io::Error::other)?.starttime };
        // `find_all` needs them.
        wait_for_arguments(&entry);
        Ok(process)
    }

    /// Returns the running process of each node.
    ///
    /// A process is recognized by its subcommand and its absolute `--data-dir`, never by a recorded
    /// ID: that can have been reused, and a script can have run the node's command by itself.
    pub fn find_all(nodes: &[Node]) -> Result<Vec<Option<Self>>> {
        let indexes: HashMap<_, _> =
            nodes.iter().enumerate().map(|(index, node)| (&node.data_dir, index)).collect();
        let mut processes: Vec<Option<Self>> = vec![None; nodes.len()];
        for entry in procfs::process::all_processes().context("cannot list /proc")?.flatten() {
            let arguments = match nodes.iter().any(|node| node.pid as i32 == entry.pid) {
                true => wait_for_arguments(&entry),
                false => entry.cmdline().unwrap_or_default(),
            };
            let mut tail = arguments.iter().skip_while(|argument| *argument != "--data-dir");
            if let Some(data_directory) = tail.nth(1)
                && let Some(&index) = indexes.get(&PathBuf::from(data_directory))
                && arguments[1] == nodes[index].role.get_name()
                && let Ok(stat) = entry.stat()
                // Of two processes, the older one holds the directory's lock.
                && processes[index].is_none_or(|other| stat.starttime < other.start_time)
            {
                processes[index] = Some(Self { pid: entry.pid, start_time: stat.starttime });
            }
        }
        Ok(processes)
    }

    /// Returns true until the last thread has exited, which releases the ports and the file locks.
    pub fn is_running(&self) -> bool {
        let stat = procfs::process::Process::new(self.pid).and_then(|entry| entry.stat());
        stat.is_ok_and(|stat| {
            stat.starttime == self.start_time
                && (!matches!(stat.state, 'Z' | 'X') || stat.num_threads > 1)
        })
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_running()) else {
            return Ok(());
        };
        match system::kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => bail!("cannot signal process {}: {error}", self.pid),
        }
    }
}

/// A process has no arguments during an exec, and a node executes itself again at its start. One that
/// has exited, or a kernel thread, has no memory either.
fn wait_for_arguments(entry: &procfs::process::Process) -> Vec<String> {
    let deadline = Instant::now() + Duration::from_secs(5);
    loop {
        let arguments = entry.cmdline().unwrap_or_default();
        // An exec during the read cuts the arguments off.
        if (!arguments.is_empty() && entry.cmdline().is_ok_and(|again| again == arguments))
            || !entry.stat().is_ok_and(|stat| stat.vsize > 0)
            || Instant::now() >= deadline
        {
            return arguments;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Node {
    /// Returns the last lines of the node's log, which hold the cause of an exit.
    pub fn read_log_tail(&self) -> String {
        let log = fs::read(self.get_log_path()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(REPORTED_LOG_LINE_COUNT)..].join("\n")
    }
}

/// Raises the soft limit of this process and its children to the hard limit. The usual 1,024 files
/// are too few for the connections to hundreds of stores.
pub fn raise_open_file_limit() {
    let maximum = system::getrlimit(Resource::Nofile).maximum;
    // With the old limit, a small cluster still works.
    let _ = system::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::Manifest;

    #[test]
    fn process_that_executes_itself_again_is_always_found() {
        let directory = tempfile::tempdir().unwrap();
        let mut node = Manifest::new(directory.path(), 3, 20_000).unwrap().nodes.remove(0);
        let (path, name) = (directory.path().to_str().unwrap(), node.role.get_name());
        fs::write(directory.path().join(name), r#"exec sh "$0" "$@""#).unwrap();
        let command =
            ["env", "-C", path, "sh", name, "--data-dir", node.data_dir.to_str().unwrap()];
        node.command = command.map(Into::into).into();
        let process = Process::spawn(&node, false, &[]).unwrap();
        node.pid = process.pid as u32;
        let nodes = [node];
        let results = (0..300).map(|_| Process::find_all(&nodes).unwrap()[0].is_some());
        // The first searches can see the arguments of `env`.
        let results = Vec::from_iter(results.skip_while(|is_found| !is_found));
        process.send_signal(Signal::KILL).unwrap();
        assert!(!results.is_empty() && !results.contains(&false), "{results:?}");
    }

    #[test]
    fn process_with_a_reused_id_is_neither_found_nor_signalled() {
        let directory = tempfile::tempdir().unwrap();
        let mut node = Manifest::new(directory.path(), 3, 20_000).unwrap().nodes.remove(0);
        node.command = vec!["sleep".into(), "600".into()];
        let unrelated = Process::spawn(&node, false, &[]).unwrap();
        node.pid = unrelated.pid as u32;
        assert!(Process::find_all(&[node]).unwrap()[0].is_none());

        let predecessor = Process { start_time: unrelated.start_time - 1, ..unrelated };
        predecessor.send_signal(Signal::KILL).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        assert!(unrelated.is_running());
        unrelated.send_signal(Signal::KILL).unwrap();
    }
}
