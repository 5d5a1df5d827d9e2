//! Creates files and directories that survive a power loss, and that only their owner can access.
//!
//! A new or renamed entry is durable only once its parent directory has been synced.

mod space;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Component, Path};

pub use space::{
    RESERVE_FILE, SPACE_RETRY_INTERVAL, Volume, is_space_error, release_reserve, resize_reserve,
    retry_until_space,
};

/// Refuses a URL, and a `~` that no shell has expanded. The operating system would take either for
/// a subdirectory of the working directory.
pub fn check_local_path(path: &Path) -> io::Result<()> {
    let Some(Component::Normal(first_component)) = path.components().next() else { return Ok(()) };
    let cause = match first_component.as_bytes() {
        [_, .., b':'] => "is a URL, and only paths of a mounted file system are supported",
        b"~" => "begins with a ~ that no shell has expanded",
        _ => return Ok(()),
    };
    let message = format!("{} {cause}; give a path that begins with / or ./", path.display());
    Err(io::Error::new(ErrorKind::InvalidInput, message))
}

/// Durably creates the directory at `path` and its missing ancestors, with mode 0700.
pub fn create_directory(path: &Path) -> io::Result<()> {
    check_local_path(path)?;
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Makes a directory private if every user can access it. Access for only its group is deliberate,
/// and is kept.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & 0o007 == 0 {
        return Ok(());
    }
    match fs::set_permissions(path, Permissions::from_mode(mode & !0o077)) {
        // A mount point can belong to another user, and some file systems have no modes. Each file
        // is still created with mode 0600.
        Err(error)
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Returns whether a crash can leave arbitrary bytes where a file in `directory` has grown, as on ext4
/// with `data=writeback`. The mount table would omit an option that the superblock sets.
pub fn exposes_stale_blocks(directory: &Path) -> bool {
    let read_ext4_options = || {
        let device = rustix::fs::stat(directory)?.st_dev;
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let device_path = fs::read_link(format!("/sys/dev/block/{major}:{minor}"))?;
        let device_name = device_path.file_name().unwrap_or_default();
        fs::read_to_string(Path::new("/proc/fs/ext4").join(device_name).join("options"))
    };
    read_ext4_options().is_ok_and(|options| options.lines().any(|it| it == "data=writeback"))
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates the file at `path` with mode 0600, or truncates it.
pub fn create_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

/// Writes and syncs a new file, so the hard links of a previous one keep their contents. The caller must still
/// sync its directory.
pub fn write_synced(path: &Path, contents: &[u8]) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let mut file = create_file(path)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Replaces the file at `path` atomically and durably, through the temporary file `<path>.tmp`.
/// The caller must exclude concurrent writers of `path`.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let temporary_path = path.with_added_extension("tmp");
    write_synced(&temporary_path, contents)?;
    fs::rename(temporary_path, &path)?;
    path.parent().map_or(Ok(()), sync_directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().permissions().mode() & 0o777
    }

    #[test]
    fn urls_and_unexpanded_home_directories_are_refused() {
        for path in ["s3://bucket/path", "gs:/bucket", "host:/backups", "file:///a", "~/data", "~"]
        {
            assert!(check_local_path(Path::new(path)).is_err(), "{path}");
        }
        for path in ["./s3://bucket", "/mnt/s3:/a", "backup-12:00:00/a", "~a.csv", "-", ".", ""] {
            assert!(check_local_path(Path::new(path)).is_ok(), "{path}");
        }
    }

    #[test]
    fn created_directories_and_replaced_files_are_private() {
        let root = tempfile::tempdir().unwrap();
        let [parent, directory, file] = ["a", "a/b", "a/b/c.json"].map(|it| root.path().join(it));
        for contents in ["first", "second"] {
            create_directory(&directory).unwrap();
            replace_file(&file, contents.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(&file).unwrap(), contents);
        }
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        assert_eq!([parent, directory, file].map(|path| get_mode(&path)), [0o700, 0o700, 0o600]);
    }

    #[test]
    fn hard_link_of_a_rewritten_file_keeps_its_contents() {
        let root = tempfile::tempdir().unwrap();
        let [file, link] = ["file", "link"].map(|it| root.path().join(it));
        write_synced(&file, b"first").unwrap();
        fs::hard_link(&file, &link).unwrap();
        write_synced(&file, b"second").unwrap();
        assert_eq!([file, link].map(|it| fs::read_to_string(it).unwrap()), ["second", "first"]);
    }

    #[test]
    fn only_a_world_accessible_directory_is_restricted() {
        let root = tempfile::tempdir().unwrap();
        for (mode, expected_mode) in [(0o755, 0o700), (0o751, 0o700), (0o750, 0o750)] {
            fs::set_permissions(root.path(), Permissions::from_mode(mode)).unwrap();
            restrict_directory(root.path()).unwrap();
            assert_eq!(get_mode(root.path()), expected_mode);
        }
    }
}
