"""CLI5, CLI8: blindlist_update_config does not block, and a fetcher may wait for any thread but the one that stops the client.

If start_fetch waits for a mutex that the caller of blindlist_update_config holds, the call must still return.
Its file has a newer directory, since the client ignores an equal one.
--control releases the mutex before the call.
"""

import ctypes
import shutil
import threading

from harness.c_api import LIBRARY, Client, Fetcher, StartFetch
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.sites import Sites, run_site_shell


def test_update():
    sites = Sites("--clients 100 --tick-ms 1000", record_count=5000)
    shutil.copy(sites.client_file, old_file := "client.toml")
    # "Renew" of docs/keys.md.
    run_site_shell("sign_offline a; send_files a a-directory.toml; update_parties")
    assert open(old_file).read() != open(sites.client_file).read()
    network_mutex, is_fetch_waiting = threading.Lock(), threading.Event()

    def start_fetch(context, request, fetch):
        is_fetch_waiting.set()
        with network_mutex:
            path, fetch = (
                request.contents.url.decode().replace("http://mirror.invalid", str(sites.filter_directory)),
                ctypes.c_void_p(fetch),
            )
            body = open(path, "rb").read()
        LIBRARY.blindlist_set_fetch_status(fetch, 200, 0)
        LIBRARY.blindlist_write_fetch_body(fetch, body, ctypes.c_size_t(len(body)))
        LIBRARY.blindlist_finish_fetch(fetch, 0)

    def update_during_fetch():
        with network_mutex:
            fetcher = Fetcher(None, StartFetch(start_fetch))
            clients.append(Client(old_file, ["http://mirror.invalid"], fetcher=fetcher))
            assert is_fetch_waiting.wait(10)
            if not IS_CONTROL:
                clients[0].update_config(sites.client_file)
        if IS_CONTROL:
            clients[0].update_config(sites.client_file)

    clients = []
    thread = threading.Thread(target=update_during_fetch, daemon=True)
    thread.start()
    thread.join(30)
    assert is_fetch_waiting.is_set()
    print_log(f"is_blocked_after_30_seconds={thread.is_alive()}")
    return thread.is_alive() or not wait_until(clients[0].is_protected, 30)


run_scenario(test_update)
