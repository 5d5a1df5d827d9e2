//! `torpor cert`: creates a certificate authority, and the credentials of nodes and clients.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use torpor_client::Priority;
use torpor_tls::{
    Authority, CertificateRequest, Credentials, Principal, REVOCATION_FILE, Role, SerialNumber,
};

use crate::output::print_line;
use crate::parse::{create_priority_parser, parse_duration};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create the cluster's certificate authority: ca.crt and ca.key
    Ca {
        /// The authority's directory. Keep it off the nodes
        directory: PathBuf,
        #[arg(long, default_value = "3650d", value_parser = parse_duration, value_name = "DURATION")]
        lifetime: Duration,
    },
    /// Create or renew the credentials of a store or a placement member
    Node {
        #[command(flatten)]
        issue: IssueArgs,
        /// Every DNS name and IP address at which the node is dialed
        #[arg(long = "host", required = true, value_delimiter = ',', value_name = "HOST")]
        hosts: Vec<String>,
    },
    /// Create or renew the credentials of a client
    Client {
        #[command(flatten)]
        issue: IssueArgs,
        #[arg(long, value_parser = PossibleValuesParser::new(["admin", "read-write", "backup", "read-only", "monitor"])
            .try_map(|name| name.parse::<Role>()))]
        role: Role,
        /// Limit read-write or read-only to the keys with this prefix. It can be repeated
        #[arg(long = "prefix", value_name = "PREFIX")]
        prefixes: Vec<OsString>,
        /// Let read-write or read-only consume and acknowledge this named feed. It can be repeated
        #[arg(long = "feed", value_name = "NAME")]
        feed_names: Vec<String>,
        /// With background, every request of this client yields to all others
        #[arg(long, default_value_t, value_parser = create_priority_parser())]
        priority: Priority,
    },
    /// Add certificates to the authority's ca.crl, which takes effect in each --tls-dir that it is copied to
    Revoke {
        /// A certificate, or a directory from `torpor cert client` or `cert node`
        #[arg(required_unless_present = "serials", value_name = "CERTIFICATE")]
        paths: Vec<PathBuf>,
        /// A serial number, as in the audit log. It can be repeated
        #[arg(long = "serial", value_name = "HEX")]
        serials: Vec<SerialNumber>,
        /// The directory from `torpor cert ca`
        #[arg(long = "ca", value_name = "DIRECTORY")]
        authority_directory: PathBuf,
    },
}

#[derive(clap::Args)]
struct IssueArgs {
    /// Receives ca.crt, tls.crt and tls.key. Pass it to the node or the client as --tls-dir
    directory: PathBuf,
    /// The directory from `torpor cert ca`
    #[arg(long = "ca", value_name = "DIRECTORY")]
    authority_directory: PathBuf,
    #[arg(long, default_value = "365d", value_parser = parse_duration, value_name = "DURATION")]
    lifetime: Duration,
}

pub fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Ca { directory, lifetime } => {
            Authority::create(&directory, lifetime)?;
            print_line(format_args!("Created a certificate authority in {}", directory.display()))
        }
        Action::Revoke { paths, mut serials, authority_directory } => {
            let authority = Authority::open(&authority_directory)?;
            for path in paths {
                serials.push(authority.read_serial(&path)?);
            }
            let count = authority.revoke_certificates(&serials)?;
            print_line(format_args!(
                "Revoked certificates in {}: {count}. Copy that file to the --tls-dir of every node",
                authority_directory.join(REVOCATION_FILE).display()
            ))
        }
        Action::Node { issue, hosts } => issue.issue_credentials(Role::Node.into(), hosts),
        Action::Client { issue, role, prefixes, feed_names, priority } => {
            let prefixes = prefixes.into_iter().map(|prefix| prefix.into_vec().into()).collect();
            let principal = Principal::new(role, prefixes, feed_names)?.with_priority(priority);
            issue.issue_credentials(principal, Vec::new())
        }
    }
}

impl IssueArgs {
    fn issue_credentials(self, principal: Principal, hosts: Vec<String>) -> Result<()> {
        let Self { directory, authority_directory, lifetime } = self;
        let name = directory.file_name().map_or("torpor".into(), |name| name.to_string_lossy());
        let request = CertificateRequest { name: name.into(), principal, hosts, lifetime };
        Authority::open(&authority_directory)?.issue_credentials(&request, &directory)?;
        let credentials = Credentials::load(&directory).context(
            "the first certificate in the authority's ca.crt must be that of its ca.key",
        )?;
        let expiry = jiff::Timestamp::from_second(credentials.get_expiry_seconds().try_into()?)?;
        let (principal, directory) = (request.principal, directory.display());
        let serial = credentials.get_serial();
        print_line(format_args!(
            "Created {principal} in {directory}, valid until {expiry}, with serial number {serial}"
        ))
    }
}
