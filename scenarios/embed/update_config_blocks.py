"""CLI5, CLI8: blindlist_update_config does not block, and a fetcher may wait for any thread but the one that stops the client.

Cancelling a move joins the download thread of the new generation. If start_fetch waits for a mutex that the caller of
blindlist_update_config holds, both threads deadlock. --control releases the mutex before the call.
"""

import ctypes
import threading

from common import IS_CONTROL, LIBRARY, Client, Cluster, Fetcher, StartFetch, print_log, run_test, wait_until


def test_update(directory):
    old = Cluster(f"{directory}/g1")
    new = Cluster(f"{directory}/g2", "--set generation.number=2", base_port=15000)
    network_mutex, is_fetch_waiting = threading.Lock(), threading.Event()

    def start_fetch(context, request, fetch):
        is_fetch_waiting.set()
        with network_mutex:
            path, fetch = (
                request.contents.url.decode().replace("http://mirror.invalid", directory),
                ctypes.c_void_p(fetch),
            )
            body = open(path, "rb").read()
        LIBRARY.blindlist_set_fetch_status(fetch, 200, 0)
        LIBRARY.blindlist_write_fetch_body(fetch, body, ctypes.c_size_t(len(body)))
        LIBRARY.blindlist_finish_fetch(fetch, 0)

    client = Client(
        old.client_file, ["http://mirror.invalid/g{generation}/filters"], fetcher=Fetcher(None, StartFetch(start_fetch))
    )
    assert wait_until(client.is_protected, 30)

    def reverse_move():
        with network_mutex:
            is_fetch_waiting.clear()
            client.update_config(new.client_file)
            assert is_fetch_waiting.wait(10)
            if not IS_CONTROL:
                client.update_config(old.client_file)
        if IS_CONTROL:
            client.update_config(old.client_file)

    thread = threading.Thread(target=reverse_move, daemon=True)
    thread.start()
    thread.join(30)
    assert is_fetch_waiting.is_set()
    print_log(f"is_blocked_after_30_seconds={thread.is_alive()}")
    return thread.is_alive()


run_test(test_update)
