# Bug 520: A reload reported success and silently ignored changed settings

**Found by.** Independent testers of the product's contracts and of the embedded client.

**Symptom.** After `SIGHUP`, a new `feed_directory`, a renewed certificate and an agent's `disable_links` had no effect, and nothing said so.

**Cause.** A node compared only the files that its own file names, and an agent read only `client_file` and the filter sources.

**Fix.** Both compare every key of their file with its value at the start, and a frontend also the contents of its certificate. They log the keys that
need a restart, as the runbook promises. The rest of the reload still applies, because it may renew or revoke a key.

**Test.** `added_removed_and_changed_keys_are_listed_unless_they_are_reloadable`, and the scenarios `contracts/reload_ignores_node_file.py` and
`embed/agent_reload_drops_settings.py`.

**Cost.** None.
