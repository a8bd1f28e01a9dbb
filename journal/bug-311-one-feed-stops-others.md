# Bug 311: One faulty feed stopped the others

**Found by** independent testers of the publisher and of its contracts.

**Symptoms.** A feed on a stalled share stopped all imports while `feeds status` said `ok`. Near `max_records`, a feed that only withdrew entries was refused. A misspelled setting of one feed stopped all.

**Cause.** The watcher's one thread read every file without a timeout. Feeds were left out by the growth of their files instead of their effect. `feeds.toml` was validated as a whole.

**Fix.** File operations run on their own threads and fail after 10 s (metadata) or 120 s without progress (reads). Feeds are admitted in the order of their net additions. Each table is validated for its own feed; only a mistake that names no file stops all.

**Tests.** `stalled_path_fails_without_another_thread_while_others_continue`, `feed_that_does_not_fit_blocks_no_withdrawal`, `settings_apply_to_their_feed_and_a_mistake_in_them_changes_nothing` (which expected all feeds to stop), and two scenarios.

**Cost.** A stalled file keeps one thread. A batch that exceeds a limit is planned twice for each of its feeds.
