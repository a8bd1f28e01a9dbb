"""What all machines of a fault run share. Phases are in seconds from time 0."""

from typing import NamedTuple


class Phase(NamedTuple):
    name: str
    start: float
    end: float


AUDITED_CLIENT_COUNT = 256  # The most sessions to which `load` gives a socket each.
UPDATE_OFFSET_MS = 5000
# The network's owner raises the round trip to 900 ms about 10 s before `round_trip`, and restores it 10 s after.
FIXED_PHASES = [
    Phase("no_fault", 0, 180),
    Phase("round_trip", 190, 220),
    Phase("loss_1", 240, 330),
    Phase("loss_3", 330, 420),
    Phase("kill", 450, 540),
    Phase("return", 540, 570),
    Phase("cut_off", 570, 660),
    Phase("repair", 660, 690),
    Phase("loss_5", 720, 780),
    Phase("bursts", 780, 840),
]
RESTART_START = 870


def get_phases(time_scale: float, duration: float) -> dict[str, Phase]:
    """Returns the phases by name. `time_scale` below 1 shortens them for a rehearsal."""
    phases = [Phase(name, start * time_scale, end * time_scale) for name, start, end in FIXED_PHASES]
    return {phase.name: phase for phase in [*phases, Phase("restart", RESTART_START * time_scale, duration)]}
