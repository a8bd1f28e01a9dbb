# Bug 754: the keys of a retired generation stayed valid

**Found by.** An independent tester of the operator's tools.

**How it showed.** A revoked store key and the publisher's key of generation 1 were ready in generation 2.

**Cause.** That of bug 401, and retiring a generation revoked nothing.

**Fix.** That of bug 401. The procedure also revokes the keys of the stores and publishers.

**Test.** The scenario `retired_generation_keys_stay_valid`.

**Cost.** Keys of workers and frontends, which might not fit into a statement, stay valid until they expire.
