# Connection limits

Idle client connections could use up a store's hard limit on open files, and a store exits when it cannot open a log
segment. The HTTP and peer listeners had the same fault, and RocksDB kept up to 4,096 table files open under any limit.
The options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Retry a failed open | Rejected. RocksDB's background errors are fatal, and the store would stall while the connections last. |
| Stop accepting at the limit | Rejected. Clients would wait in the kernel's queue until their timeout, and learn no cause. |
| Close the longest idle connection | Rejected for clients, since an idle pool is legitimate. Used for unfinished peer handshakes, where refusing the newest would let idle sockets block real peers. |
| Give each listener and the table cache a share, and answer the excess with `overloaded` | Chosen. The refusals have a share too, and last 2 s. |

The peers' reserve follows the node count, but leaves clients an eighth of the remainder. So a node that really has
hundreds of neighbors still needs a limit well above 1,024.
