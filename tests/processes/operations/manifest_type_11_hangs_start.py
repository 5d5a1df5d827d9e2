"""A MANIFEST record of type 11 or 131 must not make the start loop. --control uses type 5."""

from support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    store, actual = cluster["a1"], {}
    store.stop_process(15)
    store.copy_data()
    engine_path = store.data_directory / "engine"
    manifest_path = engine_path / (engine_path / "CURRENT").read_text().strip()
    for record_type in [5] if IS_CONTROL else [11, 131]:
        store.restore_snapshot()
        content = bytearray(manifest_path.read_bytes())
        content[7 + int.from_bytes(content[4:6], "little") + 6] = record_type
        manifest_path.write_bytes(content)
        store.start_process()
        has_exited = wait_until(lambda: not store.is_running(), 15)
        actual[record_type] = "exits" if has_exited else store.fetch_readiness()
report_result(set(actual.values()) != {"exits"}, "the store exits", actual)
