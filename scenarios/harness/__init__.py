"""What the scenarios share. It drives the programs as a user would, and imports no product code."""
