# Bug 3215: the agent serves HTTPS with a key that every user can read

**Found by.** An independent test, contracts 10.

**How it showed.** `cat key.pem ca.pem >agent.pem` gives mode 0644, and another user could then answer in place of a stopped agent.

**Cause.** Only `secret_file` had a check of its mode.

**Fix.** Both use `check_secret_mode`. A frontend's certificate authenticates nothing, and is unchanged.

**Test.** The scenario `readable_tls_key_is_accepted`.

**Cost.** An agent with such a file no longer starts until `chmod 600`.
