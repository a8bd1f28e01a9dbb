"""A deployment that records its faults, versions, answers and packets for history/history_rules.py."""
