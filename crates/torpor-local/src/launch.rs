//! Creates or reopens a local cluster, and waits until it serves.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::io::{AsyncBufReadExt, BufReader};
use torpor_client::{Client, ClusterStatus};

use crate::manifest::{DirectoryLock, MANIFEST_FILE, Manifest};
use crate::ports::check_address_is_free;
use crate::process::{Process, raise_open_file_limit};
use crate::tls::{TLS_DIRECTORY, create_certificates};
use crate::{ClusterOptions, LocalCluster, Node, PortReservation, Role, ZONES};

/// Enough for hundreds of stores or millions of regions. A node's exit ends the wait at once.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);
pub(crate) const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The paths that an unfinished creation has added. Dropping it deletes them.
#[derive(Default)]
struct CreationRollback {
    contents: Vec<PathBuf>,
    /// The cluster's directory, if it did not exist.
    directory: Option<PathBuf>,
}

impl Drop for CreationRollback {
    fn drop(&mut self) {
        for path in &self.contents {
            let _ = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
        }
        let _ = self.directory.as_ref().map(fs::remove_dir);
    }
}

impl CreationRollback {
    fn add_cluster_files(&mut self, directory: &Path, manifest: &Manifest) -> Result<()> {
        let tls_path = manifest.has_tls.then(|| directory.join(TLS_DIRECTORY));
        let paths =
            manifest.nodes.iter().flat_map(|node| [node.data_dir.clone(), node.get_log_path()]);
        let paths: Vec<_> = paths.chain(tls_path).chain([directory.join(MANIFEST_FILE)]).collect();
        if let Some(path) = paths.iter().find(|path| path.symlink_metadata().is_ok()) {
            bail!("{} exists without {MANIFEST_FILE}; choose another --data-dir", path.display());
        }
        self.contents = paths;
        Ok(())
    }

    fn cancel(&mut self) {
        self.contents.clear();
        self.directory = None;
    }
}

impl LocalCluster {
    /// Creates the cluster or reopens it, and returns when every region serves.
    ///
    /// If it fails or is dropped, it leaves no process and, of a new cluster, no file.
    pub async fn up(options: &ClusterOptions) -> Result<Self> {
        raise_open_file_limit();
        // Declared before `cluster`, so the nodes have exited when it deletes their files.
        let mut rollback = CreationRollback::default();
        let directory = &options.data_directory;
        rollback.directory = (!directory.exists()).then(|| directory.clone());
        let directory = (torpor_files::create_directory(directory)
            .and_then(|()| directory.canonicalize()))
        .with_context(|| format!("cannot create --data-dir {}", directory.display()))?;

        let lock = DirectoryLock::acquire(&directory)?;
        let existing_manifest = Manifest::read(&directory)?;
        let is_new = existing_manifest.is_none();
        ensure!(
            is_new || options.restore_arguments.is_empty(),
            "{} already has a cluster; omit --restore to reopen it, or choose another --data-dir",
            directory.display()
        );
        let (mut manifest, port_reservation) = match existing_manifest {
            Some(manifest) => check_can_reopen(&directory, &manifest).map(|()| (manifest, None))?,
            None => plan_cluster(&directory, options)?,
        };
        ensure!(
            manifest.has_tls || !options.has_tls,
            "the cluster in {} has no TLS; omit --tls, or choose another --data-dir",
            directory.display()
        );
        manifest.apply_options(options)?;
        manifest.is_stopped = false;
        manifest.nodes.iter().flat_map(Node::get_addresses).try_for_each(check_address_is_free)?;
        if is_new {
            rollback.add_cluster_files(&directory, &manifest)?;
        }
        if is_new && manifest.has_tls {
            create_certificates(&directory)?;
        }

        let port_reservations = Vec::from_iter(port_reservation);
        let mut cluster = Self {
            directory,
            manifest,
            is_detached: false,
            environment: options.environment.clone(),
            port_reservations,
        };
        let mut started = Vec::new();
        for node in cluster.manifest.nodes.iter_mut().filter(|node| !node.is_removed()) {
            let process = Process::spawn(node, options.is_detached, &options.environment)?;
            node.pid = process.pid as u32;
            started.push((node.clone(), process));
        }
        cluster.manifest.write(&lock)?;
        drop(lock);

        let status = tokio::select! {
            error = wait_for_exit(&started) => return Err(error),
            status = cluster.start_serving(options, is_new) => status?,
        };
        cluster.record_node_ids(&status)?;
        cluster.is_detached = options.is_detached;
        rollback.cancel();
        Ok(cluster)
    }

    async fn start_serving(&self, options: &ClusterOptions, is_new: bool) -> Result<ClusterStatus> {
        if is_new {
            self.run_init(options).await?;
        }
        let deadline = tokio::time::Instant::now() + STARTUP_TIMEOUT;
        let mut client = None;
        loop {
            match self.check_serving(&mut client).await {
                Ok(status) => return Ok(status),
                Err(error) if tokio::time::Instant::now() > deadline => {
                    bail!("the cluster does not serve after {STARTUP_TIMEOUT:?}: {error:#}")
                }
                Err(_) => tokio::time::sleep(STARTUP_POLL_INTERVAL).await,
            }
        }
    }

    async fn run_init(&self, options: &ClusterOptions) -> Result<()> {
        let mut command = tokio::process::Command::new(&options.binary);
        // Standard input is inherited for `--split-keys /dev/stdin`.
        command.arg("init").stdin(Stdio::inherit()).kill_on_drop(true);
        command.args(["--endpoints", &self.manifest.list_addresses(Role::Placement).join(",")]);
        // The caller's values describe another cluster.
        command.env_remove("TORPOR_TLS_DIR").env_remove("TORPOR_CLUSTER_ID");
        command.envs(self.get_admin_directory().map(|directory| ("TORPOR_TLS_DIR", directory)));
        command.args(["--stores", &options.store_count.to_string()]);
        command.args(["--timeout", &format!("{}s", STARTUP_TIMEOUT.as_secs())]);
        match &options.split_keys_file {
            Some(path) => command.arg("--split-keys").arg(path),
            None => command
                .args(["--regions", &options.region_count.to_string()])
                .arg(format!("--split-prefix={}", options.split_prefix)),
        };
        command.args(&options.restore_arguments).envs(options.environment.iter().cloned());
        let mut child = (command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn())
            .context("cannot run `torpor init`")?;
        let mut lines = BufReader::new(child.stderr.take().expect("it is piped")).lines();
        let mut message = String::new();
        while let Some(line) = lines.next_line().await? {
            // The progress and the warnings of a restore precede any error.
            match message.is_empty() && !line.starts_with("error") {
                true => _ = writeln!(std::io::stderr(), "{line}"),
                false => message += &format!("\n{line}"),
            }
        }
        ensure!(child.wait().await?.success(), "`torpor init` failed:{message}");
        Ok(())
    }

    async fn check_serving(&self, client: &mut Option<Client>) -> Result<ClusterStatus> {
        let client = match client {
            Some(client) => client,
            None => client.insert(Client::connect(self.build_client_config()?).await?),
        };
        let status = client.get_status().await?;
        for node in self.manifest.nodes.iter().filter(|node| !node.is_removed()) {
            find_node_id(&status, node)?;
        }
        let (led_count, total) =
            (status.regions.active + status.regions.hibernated, status.regions.total);
        ensure!(total > 0 && led_count >= total, "{led_count} of {total} regions have a leader");
        client.get_timestamp().await?;
        Ok(status)
    }

    fn record_node_ids(&mut self, status: &ClusterStatus) -> Result<()> {
        for node in self.manifest.nodes.iter_mut().filter(|node| !node.is_removed()) {
            node.id = find_node_id(status, node)?;
        }
        self.manifest.cluster_id = Some(status.cluster.to_string());
        self.manifest.write(&DirectoryLock::acquire(&self.directory)?)
    }
}

/// A node that has rejoined has had several IDs, of which only the current one is up.
fn find_node_id(status: &ClusterStatus, node: &Node) -> Result<u32> {
    let mut up_nodes = status.nodes.iter().rev().filter(|other| other.is_up);
    let found = up_nodes.find(|other| node.has_client_port(&other.info.addresses.client));
    Ok(found.with_context(|| format!("{} is not up", node.name))?.info.id.0)
}

fn plan_cluster(
    directory: &Path,
    options: &ClusterOptions,
) -> Result<(Manifest, Option<PortReservation>)> {
    let store_count = options.store_count;
    ensure!(
        store_count >= ZONES.len(),
        "--stores is {store_count}, but three zones need at least 3"
    );
    let (base_port, reservation) = match options.base_port {
        Some(base_port) => (base_port, None),
        None => {
            let reservation = PortReservation::new(Manifest::count_ports(store_count))?;
            (reservation.get_base_port(), Some(reservation))
        }
    };
    let mut manifest = Manifest::new(directory, store_count, base_port)?;
    manifest.has_tls = options.has_tls;
    manifest.set_directory(directory)?;
    Ok((manifest, reservation))
}

fn check_can_reopen(directory: &Path, manifest: &Manifest) -> Result<()> {
    let directory = directory.display();
    let processes = Process::find_all(&manifest.nodes)?;
    if let Some(index) = processes.iter().position(Option::is_some) {
        bail!(
            "{directory} is in use: {} is already running; stop the cluster with `torpor cluster \
             down`, or start one node with `torpor cluster start`",
            manifest.nodes[index].name
        );
    }
    ensure!(
        manifest.nodes.iter().any(|node| node.id != 0),
        "the creation of the cluster in {directory} was interrupted; delete the directory"
    );
    Ok(())
}

/// Returns the error to report once any of the processes has exited, unless its node was removed.
pub(crate) async fn wait_for_exit(started: &[(Node, Process)]) -> anyhow::Error {
    loop {
        if let Some((node, _)) =
            started.iter().find(|(node, process)| !process.is_running() && !node.is_removed())
        {
            return anyhow!("{} exited during startup:\n{}", node.name, node.read_log_tail());
        }
        tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
    }
}
