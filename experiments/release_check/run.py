#!/usr/bin/env python3
"""Runs one scenario in the working directory, within the namespaces and environment that check.py creates."""

import sys
import traceback

from clients import Clients
from deployment import Deployment
from processes import log_event, require_namespaces, start_thread
from scenarios import SCENARIOS, Faults

require_namespaces()
settings, steps = SCENARIOS[sys.argv[1]]
deployment = Deployment(settings)
start_thread(deployment.watch_versions)
clients = Clients(deployment)
start_thread(deployment.sample_nodes)
start_thread(deployment.publish_periodically)
faults = Faults(deployment, clients, seed=int(sys.argv[2]))
try:
    faults.observe("baseline", 1 + 15 // settings.tick_seconds)
    for step in steps:
        step(faults)
    faults.require("recovery", "all nodes are ready at the end", lambda: not deployment.list_causes(), 30)
except Exception:
    log_event("error", message=traceback.format_exc()[-1500:])
deployment.is_stopped = True
clients.stop()
deployment.export_versions()
log_event("done")
