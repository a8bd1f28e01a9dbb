# Bug 3213: `install` changes the group of an administrator's policy file

**Found by.** An independent test, connectors 13.

**How it showed.** A file with mode 0640 and the users' group got the group root, so their browsers read none of its policies.

**Cause.** The replacement copied only the mode, and that through the umask.

**Fix.** It gets the owner, group, mode and ACL before the rename.

**Test.** The scenario `installation_changes_policy_owner`.
