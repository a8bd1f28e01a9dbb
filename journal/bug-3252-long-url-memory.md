# Bug 3252: A URL of 2 MiB took 340 MB and a second

**Found by** an independent test, client limits 4.

**Symptom.** Six connections with one such URL each took 1.8 GB, and a short URL behind one waited 0.8 s.

**Cause.** A check built all its expressions, about 55 of 6 MiB, and hashed each from its start. `CheckStream` built them to count them, and `covers_expression` to find one.

**Fix.** `hash_expressions` builds none, and continues the hash of a shared prefix. The other two compare and count slices. The readings of a path share their text, and count towards the weight of a check.

**Tests.** `scenarios/agent/long_url_takes_gigabytes.py`, whose peak is now 112 MiB. A property test compares the hashes with those of the built expressions.
