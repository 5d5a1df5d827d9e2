//! Moves `log/` and `engine/`, each of which can be a separate volume: a mount point, or a symbolic
//! link. A volume stays in its place, and its files stay on it, since no other may have room for them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::Path;

use torpor_files::{create_directory, sync_directory};

pub const SET_ASIDE_PREFIX: &str = "set-aside-";

fn list_node_files(path: &Path) -> io::Result<Vec<OsString>> {
    let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|it| it != "lost+found" && !it.to_string_lossy().starts_with(SET_ASIDE_PREFIX));
    Ok(names)
}

/// Returns whether `path` is absent, or a directory without the files of a node.
pub fn is_unused(path: &Path) -> bool {
    !path.exists() || list_node_files(path).is_ok_and(|names| names.is_empty())
}

/// Makes the files of `root/name` those of `root/set_aside_name/name`. A repeated call completes an
/// interrupted one. The caller syncs `root` and `root/set_aside_name`.
pub fn set_directory_aside(root: &Path, name: &str, set_aside_name: &str) -> io::Result<()> {
    let (source, destination) = (root.join(name), root.join(set_aside_name).join(name));
    if !source.exists() || destination.is_symlink() {
        return Ok(());
    }
    if !source.is_symlink() {
        match fs::rename(&source, &destination) {
            Err(error)
                if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::CrossesDevices) => {}
            result => return result,
        }
    }
    let subdirectory = source.join(set_aside_name);
    create_directory(&subdirectory)?;
    for file_name in list_node_files(&source)? {
        fs::rename(source.join(&file_name), subdirectory.join(&file_name))?;
    }
    sync_directory(&subdirectory)?;
    sync_directory(&source)?;
    tracing::warn!(
        "{} is a volume; its old files are in {}",
        source.display(),
        subdirectory.display()
    );
    symlink(Path::new("..").join(name).join(set_aside_name), destination)
}

/// Moves the files of `source` to the unused `destination`. An interrupted call leaves all of `source`
/// or none of it, so it can be repeated. The caller syncs the parent of both.
pub fn install_directory(source: &Path, destination: &Path) -> io::Result<()> {
    if !destination.exists() {
        return fs::rename(source, destination);
    }
    for name in list_node_files(source)? {
        fs::copy(source.join(&name), destination.join(&name))?;
        File::open(destination.join(&name))?.sync_all()?;
    }
    sync_directory(destination)?;
    let copied_path = source.with_extension("copied");
    fs::rename(source, &copied_path)?;
    sync_directory(&source.with_file_name("."))?;
    fs::remove_dir_all(copied_path)
}
