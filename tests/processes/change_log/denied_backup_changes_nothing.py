"""A backup command without the `backup` role changes no file if it is denied. Otherwise it warns that
it lacks the settings, and so does a restore."""

from harness import finish
from support import URL, BackupCluster, Bucket


def check_denial(location, *options):
    def read_state():
        return (
            bucket.list_names("other"),
            bucket.objects.get("week/manifest.json"),
            directory.exists(),
        )

    state = read_state()
    errors = cluster.try_command("backup", location, *options, "--tls-dir", reader_directory)[1]
    if "permission_denied" not in errors or read_state() != state:
        failures.append(f"{location} {options}: {errors}")


bucket, failures = Bucket(), []
with BackupCluster("--tls") as cluster, BackupCluster("--base-port", "8400") as target:
    directory, reader_directory = cluster.directory / "backup", cluster.directory / "reader"
    cluster.env["TORPOR_TLS_DIR"] = str(cluster.data_dir / "tls/admin")
    authority = ("--ca", cluster.data_dir / "tls/ca", "--role", "read-write")
    cluster.run_plain_command("cert", "client", reader_directory, *authority)
    settings = cluster.run_command("settings", "--history-retention", "7days")

    check_denial("s3://backups/other")
    check_denial(directory, "--keep-history", "1h")
    cluster.run_backup()
    check_denial(URL, "--continuous")
    cluster.run_backup("--continuous")
    check_denial(URL, "--stop")

    cluster.run_command("backup", directory)
    for summary, errors in (
        cluster.try_command("backup", directory, "--tls-dir", reader_directory),
        target.try_command("restore", directory),
    ):
        if not summary or "settings" not in errors:
            failures.append(f"no warning: {summary} {errors}")
    if target.run_command("settings") != settings:
        failures.append("the restore lacks the settings of the full backup")
finish(not failures, f"expected denials without an effect, and warnings; actual {failures}")
