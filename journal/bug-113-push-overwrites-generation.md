# Bug 113: `init push` replaced the files of the running generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** A second site whose plan kept `--generation 1` replaced `g1/` on every host, and restarted stores exited.

**Cause.** The host compared only the party.

**Fix.** A host that has a `trust.toml` refuses a site that has another one or none, before it writes a file.

**Test.** `second_generation_needs_its_own_number_and_ports_and_a_whole_export`; the scenario `push_overwrites_running_generation`.
