# The seed campaign of 0.3.0

The release was to pass 20,000 new seeds.

## The cost of a seed

A seed took 2.7 CPU seconds on busy vCPUs of a Zen 5, in profile `checked` and in `dev` alike. A profile of 36 seeds is flat: the scan 15%, Ed25519 10%, AES-GCM 7%, memory copies 6%, BLAKE3 6%,
the kernel 6%, B-trees 5%, allocation 5%, and the simulator's own code 3%.

Every node of a simulation verifies the same signatures. The load generator already had a cache of valid ones inside `Trust`. It now belongs to the process, and the simulator enables it too. No check is weaker,
since the key, the message and the signature are all in an entry. The other costs are the work under test.
