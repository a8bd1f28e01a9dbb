# Bug 736: a canary's metric depends on the agent's other callers

Open. An independent tester of the clients found that 70 callers of listed URLs make the canary's checks count as refused, which `/metrics` shows.
The canary shares the agent's queue and slots. A fix needs either separate links for it, or an agent that refuses other callers, which would
break set-ups that use both. Neither was attempted. Test: `scenarios/embed/canary_metric_shows_user_checks.py`, an expected failure.
