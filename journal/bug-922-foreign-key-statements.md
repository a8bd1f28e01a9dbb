# Bug 922: a node overwrote another deployment's key statements

**Found by.** A developer, from a tester's lead.

**How it showed.** A store that started on another deployment's directory exited, but had replaced `key-statements`, and with it the stored revocations.

**Cause.** A node saved its statements before it had read the versions beside them, and took foreign statements for damaged ones.

**Fix.** Every role refuses to start if the file has an undamaged statement of unrelated roots. Stores and publishers write it only after loading their versions.

**Test.** `node_with_key_statements_changes_no_directory_of_another_deployment`.

**Cost.** One more check of each stored statement at a start.
