# Exceptions, and the threat type in the prefilter

**Problem.** One page of a listed host could not be allowed, and a feed's `@@` rule was dropped. A prefilter match is right 99% of the time, yet the user
saw a page without a threat's name for a median of 21 s, and a client without links never learned one.

## The prefilter, format 2

A member is the prefix, two bits of threat type, and the sub-table. The sub-table stays the lowest bit, so a move is still one rank, and the candidates of a hash
are still one range of one block. A change of type is one removal and one addition, and needs no new kind of change.

| At 16M records, located (`measure_table filter`) | Format 2 | Format 1 ([earlier](prefilter-located.md)) |
|---|---|---|
| Snapshot without exceptions | 52,349,176 bytes | 48 MB |
| 300 additions | 2,412 bytes | 2,333 bytes |
| 10,000 additions | 65,854 bytes | 63,350 bytes |

| Option | Cost | |
|---|---|---|
| The type inside the member | 2 bits for each member and each addition | Chosen |
| A separate array of types by rank | The same size, a second read for a match, and a new kind of change in deltas, in the log and in the layered filter | |
| Exceptions as members with a fifth type | A third bit, 2 MB by calculation. A prefix proves no exception, so every allowed page would take a slot, and stay `suspected` without links | |
| Exceptions as a list of full hashes | 32 bytes each, in every client's memory. The limit of 32,768 keeps the file below 54 MB | Chosen |
| A delta that converts format 1 | 4 MB by calculation instead of a snapshot, and a decoder that each client uses once | The first version has no delta |

Entries that share a prefix give the type with the lowest code. That depends on the contents alone, and the type is provisional anyway.

## When a record is a decision

With the prefilter of the slots' version, exceptions are applied when the check is planned, and the first record is a decision, as before. Without it they arrive in slots.
An exception always precedes the entries that it cancels in the order of a URL's expressions, which a test checks for 729 paths. So a record is a decision once all earlier expressions are answered.
The exact set of expressions that could cancel it would decide a little earlier, but costs a parse of each on the link thread. Lookups are sent in that order, so the gain is small.
The same order makes it safe to defer the least specific matches of a full queue.

A record that is no decision yet sends no event, so an allowed page shows no warning. If the check is refused then, it is `suspected`.

**A wrong guess.** The paths of the requested reading, which the expressions already had, cannot tell whether an exception matches that reading. They are canonical forms,
so `/kit/..%2Fallowed/` is among them as `/allowed/`. A URL now keeps the deepest directory that decoding leaves as it is.

**The events.** The threat type is a field of `CheckEvent`, and `CheckUpdate::Suspected` stays without fields, so the documented example of 0.2.0 compiles. The early event has lost its detail,
which a striped slot does not have. With a tick of at most 1 s, Safe Browsing still waits for whole records: they arrive with the decision, and its responses would differ by chance.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `first_record_is_provisional_and_the_result_has_every_match` | It answers all lookups but the last, not only the listed ones | A record is no decision while an exception may follow. `record_that_an_unanswered_lookup_could_cancel_is_no_decision` has the other order |
| The simulator's "needed several records and had no first match" | It applies only if the client had the version's prefilter | The same. Without one, the last answer may be the one that rules out an exception |
| The simulator's "was suspected without a match of its prefilter" | A refused check may be suspected for a record of its URL | See above. The type of every event is now checked too |
| `update_of_any_size_reaches_clients_within_five_minutes` | 850 additions use the lanes, not 900 | The lanes have the same bytes, and an addition has 2 more bits |
| `peak_delta_fits_the_client_lane`, `moves_are_encoded_as_ranks_and_a_reseed_as_a_bitmap` | The same margins above the entropy of members with types | The same |
| `truncated_extended_and_newer_encodings_are_rejected`, `build_rejects_invalid_prefix_bits` | Version 3 is the newer one; 62 bits are too many | Format 2 |
| `scenarios/history/history_rules.py`, "an early record" | It compares the expression and the type | The event has no detail |

The fixtures of format 1 are unchanged.

The catch-ups in docs/prefilter.md were measured with format 1, and have not been repeated. The test of `plan`'s model failed against them, at 1.15 times the measured bytes,
since the model now counts two more bits for each member. It now evaluates the model at the measured width of 46 bits, with the same tolerance.
