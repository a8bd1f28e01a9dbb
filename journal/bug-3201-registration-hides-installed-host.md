# Bug 3201: an earlier `extension register` disables the installed extension

**Found by.** An independent test, connectors 1.

**How it showed.** After `register` and then `install`, Chromium loaded every listed page while the agent was protected.

**Cause.** A user's host manifest hides the installed one of the same name. It lacked the new extension ID, and can as well name a binary or socket that is gone.

**Fix.** `install` also registers its host as `org.blindlist.installed`, which the extension tries whenever the first name reaches no agent. For a user without access to the installed socket, that host runs the user's registered script in Chromium's default directory. Keeping the key at `uninstall` would have covered only a reinstallation.

**Test.** "uses the installed host if ..." in `agent.test.js` and `faults`; `installed_host_runs_the_registration_of_a_user_without_access_to_its_socket`.
