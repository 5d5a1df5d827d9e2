//! The `--tls-dir` flag of the commands that connect to a cluster.

use torpor_client::Credentials;

#[derive(Clone, Debug, clap::Args)]
pub struct TlsArgs {
    /// Connect with TLS, with ca.crt, tls.crt and tls.key from `torpor cert client`
    #[arg(long = "tls-dir", env = "TORPOR_TLS_DIR", value_name = "DIRECTORY")]
    #[arg(value_parser = load_credentials)]
    pub credentials: Option<Credentials>,
}

fn load_credentials(directory: &str) -> Result<Credentials, String> {
    Credentials::load(directory).map_err(|error| format!("{error:#}"))
}
