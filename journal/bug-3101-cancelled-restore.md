# Bug 3101: a cancelled restore started when one machine was replaced

**Found by.** An independent test, operator 2.

**How it showed.** Three parties signed a restore and cancelled it. A later `init push --seed` for one new host moved every store and publisher to history 128, and two confirmed publications left the service.

**Cause.** Any push of the seed file wrote the certificate, and only `init restore` looked for later versions.

**Fix.** Only `init push --restore` writes it, after asking all of the party's stores or publishers again, also those outside the selection. The consent to a loss is an option of that command. Storing the consent with the request was rejected, since it would outlive a cancellation too.

**Test.** The scenario `cancelled_restore_rolls_back_later`, and `cancelled_restore_starts_neither_with_a_seed_file_nor_without_new_consent`.

**Cost.** A script for restores needs the new option. A host that still runs the previous release ignores the request's new field, and writes the certificate as before.
