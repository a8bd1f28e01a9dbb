# Bug 312: Good files stayed `truncated`

**Found by** an independent tester of the publisher.

**Symptoms.** Withdrawn entries stayed listed after a change from gzip to plain text, with a correct trailer and a URL with a comma, and after an unterminated feed had withdrawn its last entry.

**Cause.** Every file was compared only with the last accepted one. A row that was both imported and reported counted twice against the trailer.

**Fix.** A later export that reaches the held file's end confirms a changed ending. A trailer may state the number of rows.

**Tests.** `second_good_file_confirms_a_changed_ending`, `end_marker_or_matching_trailer_proves_completeness`, and three scenarios.

**Cost.** None known.
