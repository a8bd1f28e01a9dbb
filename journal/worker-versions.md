# How a worker holds several versions

## The problem

In one run with 16M records on dade355c, a pool with several versions in use had 77 to 82% of its speed with one, and three updates of 300,000 changes took a worker from 5.9 to 18.2 GB.
Every version had an overlay of its whole difference from the base, and kept its compressed patches. A large one also got a copy of the table, which was made again whenever the clients moved.

## The design

Each downloaded step has one overlay, which is built once and shared by all versions. The base follows the median key.
