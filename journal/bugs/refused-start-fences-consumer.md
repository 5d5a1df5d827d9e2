# A consumer that was refused fenced the running one

**Found by.** A model's independent test of the clients.

**How it showed.** `feed --name billing --until PAST` failed, and the running consumer ended with `fenced`.

**Cause.** The end was compared with the start after the attachment, which is what returns the stored checkpoint.

**Fix.** The request carries the end, and the placement leader checks it before it proposes the attachment.

**Test.** `refused_consumer_fences_nobody`.

**Limit.** A start that times out has an unknown outcome, and may have fenced the previous consumer. Refusing an attachment
after that consumer's later acknowledgements would also refuse every retry at another store.
