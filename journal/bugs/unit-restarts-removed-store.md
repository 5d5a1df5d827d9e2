# The systemd unit restarted a removed node without end

**Found by** a model's reading of the unit.

**Symptom.** A removed node exits with status 1, as does each later start, so `Restart=on-failure` starts it every 2 s. No such start changes the directory. But once the
operator empties it, the next start joins as a new store.

| Option | Why not |
| --- | --- |
| An exit status of its own, with `RestartPreventExitStatus` | The manual promises status 1 for every error. This is the fix if that promise may change |
| `ExecCondition` on the file `REMOVED` | Only the node knows its `data_dir`. With a guessed path, a node that was given a new directory would never start |
| A start limit | A node must also return by itself after a long lack of its volume, or of quota |

These were rejected by argument. None was run under systemd.

**Fix.** The first option was taken later, in 25b98433: a removed node exits with status 78, which the unit does not restart.

**Test.** `limits/unit_restarts_removed_store.py`.
