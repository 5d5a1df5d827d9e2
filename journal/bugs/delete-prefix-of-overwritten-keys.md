# Deleting overwritten keys took 50 times longer

**Found by.** A model's independent test of the bulk commands.

**How it showed.** After an import had overwritten its 200,000 keys, `delete --prefix` took 65 s. 26897c9 took 1.3 s.

**Cause.** Each overwritten key had its own reads, reservation and commit.

**Fix.** A batch examines its overwritten keys together. One scan steps back over a whole transaction, and a feed reads the
history if the keys have many different writers. Only keys that change again get reservations. It takes 2.6 s.

**An option that failed.** One feed for each batch took 74 s, probably because each searches all of the region's changes.

**Test.** `overwritten_keys_are_deleted_in_one_transaction`.
