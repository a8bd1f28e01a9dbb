"""A client in this process, through the C ABI."""

import ctypes
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.agent import resolve_source
from harness.network import JsonObject
from harness.processes import StrPath
from harness.scenario import BINARY_DIRECTORY, wait_until


def define_structure(**fields: Any) -> Any:
    return type("Structure", (ctypes.Structure,), {"_fields_": list(fields.items())})


# The types of blindlist.h.
Text = define_structure(data=ctypes.c_void_p, size=ctypes.c_size_t)
Match = define_structure(expression=Text, threat_type=ctypes.c_int, detail=Text)
Event = define_structure(
    check_id=ctypes.c_uint64,
    verdict=ctypes.c_int,
    is_suspected=ctypes.c_bool,
    version=ctypes.c_uint64,
    matches=ctypes.POINTER(Match),
    match_count=ctypes.c_size_t,
    reason=Text,
    refusal=ctypes.c_int,
)
Protection = define_structure(
    state=ctypes.c_int,
    cause=ctypes.c_int,
    download_fault=ctypes.c_int,
    storage_fault=ctypes.c_int,
    list_age_seconds=ctypes.c_uint64,
)
Status = define_structure(
    version=ctypes.c_uint64,
    filter_version=ctypes.c_uint64,
    queued_lookups=ctypes.c_size_t,
    queue_capacity=ctypes.c_size_t,
    is_connected=ctypes.c_bool,
    needs_filter_file=ctypes.c_bool,
)
FetchRequest = define_structure(url=ctypes.c_char_p, range=ctypes.c_char_p, max_size=ctypes.c_uint64)
StartFetch = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.POINTER(FetchRequest), ctypes.c_void_p)
ResetConnections = ctypes.CFUNCTYPE(None, ctypes.c_void_p)
Fetcher = define_structure(context=ctypes.c_void_p, start_fetch=StartFetch, reset_connections=ResetConnections)
Options = define_structure(
    struct_size=ctypes.c_size_t,
    state_directory=ctypes.c_char_p,
    filter_sources=ctypes.POINTER(ctypes.c_char_p),
    filter_source_count=ctypes.c_size_t,
    check_timeout_ms=ctypes.c_uint32,
    fetcher=ctypes.POINTER(Fetcher),
    report_protection=ctypes.c_bool,
    disable_links=ctypes.c_bool,
    proxy=ctypes.c_char_p,
)
VERDICTS = "refused not_listed listed suspected protection_changed".split()
CAUSES = (
    "none other connecting operator_unreachable service_full no_fresh_version lookups_failing prefilter_loading "
    "download_failed download_deferred links_disabled stopped"
).split()
DOWNLOAD_FAULTS = "none unreachable tls stalled rejected missing invalid outdated deferred budget_exhausted".split()
STORAGE_FAULTS = "none locked read_only insecure write_failed".split()
LIBRARY = ctypes.CDLL(str(BINARY_DIRECTORY / "libblindlist_ffi.so"))
LIBRARY.blindlist_get_last_error.restype = ctypes.c_char_p
LIBRARY.blindlist_write_fetch_body.restype = ctypes.c_bool


def get_name(names: Sequence[str], index: int) -> str:
    return names[index] if index < len(names) else str(index)


def convert_event(pointer: Any) -> JsonObject:
    def read_text(text: Any) -> str:
        return ctypes.string_at(text.data, text.size).decode()

    event = pointer.contents
    result = {
        "id": event.check_id,
        "verdict": VERDICTS[event.verdict],
        "is_suspected": event.is_suspected,
        "version": event.version,
        "matches": [read_text(event.matches[index].expression) for index in range(event.match_count)],
        "code": read_text(event.reason).partition(":")[0],
    }
    LIBRARY.blindlist_free_event(pointer)
    return result


class Client:
    def __init__(
        self,
        client_file: StrPath,
        sources: Sequence[StrPath],
        state_directory: str | None = None,
        fetcher: Any = None,
        **options: object,
    ) -> None:
        config, self.handle, self.fetcher = Path(client_file).read_bytes(), ctypes.c_void_p(), fetcher
        c_options = Options(
            struct_size=ctypes.sizeof(Options),
            state_directory=state_directory and os.path.abspath(state_directory).encode(),
            filter_sources=(ctypes.c_char_p * len(sources))(*[resolve_source(source).encode() for source in sources]),
            filter_source_count=len(sources),
            fetcher=fetcher and ctypes.pointer(fetcher),
            **options,
        )
        code = LIBRARY.blindlist_start_client_with_options(
            config, ctypes.c_size_t(len(config)), ctypes.byref(c_options), ctypes.byref(self.handle)
        )
        assert code == 0, LIBRARY.blindlist_get_last_error()

    def call_function(self, name: str, *arguments: object) -> None:
        code = getattr(LIBRARY, f"blindlist_{name}")(self.handle, *arguments)
        assert code == 0, f"blindlist_{name} returned {code}: {LIBRARY.blindlist_get_last_error()}"

    def update_config(self, client_file: StrPath) -> None:
        config = Path(client_file).read_bytes()
        self.call_function("update_config", config, ctypes.c_size_t(len(config)))

    def check_url(self, url: str, caller: int = 0) -> JsonObject:
        event, data = ctypes.POINTER(Event)(), url.encode()
        self.call_function("check_url", ctypes.c_uint64(caller), data, ctypes.c_size_t(len(data)), ctypes.byref(event))
        return convert_event(event)

    def submit_check(self, check_id: int, url: str, caller: int = 0) -> None:
        self.call_function(
            "submit_check",
            ctypes.c_uint64(caller),
            ctypes.c_uint64(check_id),
            url.encode(),
            ctypes.c_size_t(len(url.encode())),
        )

    def receive_event(self, timeout_ms: int) -> JsonObject | None:
        """Returns None after the timeout."""
        event = ctypes.POINTER(Event)()
        return (
            None
            if LIBRARY.blindlist_receive_event(self.handle, timeout_ms, ctypes.byref(event))
            else convert_event(event)
        )

    def get_remaining_validity(self, version: int) -> int:
        validity_ms = ctypes.c_uint64()
        self.call_function("get_remaining_validity", ctypes.c_uint64(version), ctypes.byref(validity_ms))
        return validity_ms.value

    def get_status(self) -> JsonObject:
        protection, status = Protection(), Status()
        self.call_function("get_protection", ctypes.byref(protection))
        self.call_function("get_status", ctypes.byref(status))
        return {
            "state": ["off", "degraded", "protected"][protection.state],
            "cause": get_name(CAUSES, protection.cause),
            "download_fault": get_name(DOWNLOAD_FAULTS, protection.download_fault),
            "storage_fault": get_name(STORAGE_FAULTS, protection.storage_fault),
            **{name: getattr(status, name) for name, _ in Status._fields_},
        }

    def is_protected(self) -> bool:
        return bool(self.get_status()["state"] == "protected")

    def update_prefilter(self, timeout_seconds: float = 10) -> bool:
        """Returns whether the update of a client without links has completed within timeout_seconds."""
        self.call_function("update_prefilter")
        return bool(wait_until(lambda: self.get_status()["cause"] == "links_disabled", timeout_seconds))
