"""A watch that starts at a store that is cut from the other nodes moves to another store."""

import threading

from support import Client, Cluster, Partition, finish, wait_until

with Cluster() as cluster:
    store, rows = cluster.list_nodes("store")[0], []
    partition = Partition(cluster, [store])
    client = Client(cluster.endpoints, zone=store["zone"], timeout=30)
    client.put("shipment/17", "loaded")

    def read_row():
        with client.watch(["shipment/"]) as watch:
            rows.append(next(event.row for event in watch if event.kind == "row"))

    with partition.cut_links():
        client.put("shipment/17", "delivered")
        threading.Thread(target=read_row, daemon=True).start()
        wait_until(lambda: rows, 45)
    values = [row.value for row in rows]
    finish(values != [b"delivered"], "the current row", values)
