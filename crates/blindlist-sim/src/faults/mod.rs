//! The faults, and the supervisor that restarts processes.

mod flood;
mod injector;

use std::time::Duration;

use blindlist_protocol::Operator;
use blindlist_runtime::simulation::{Crash, HostId, NetworkConditions};

pub use self::injector::FaultId;
pub(crate) use self::injector::Injector;
use crate::Attack;

/// What a host's disk holds when its process starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// What the crash left.
    Current,
    /// Nothing.
    Empty,
    /// A copy from earlier in the run.
    Old,
    /// The copy of the last [`Simulation::back_up_disks`](crate::Simulation::back_up_disks).
    Backup,
    /// What it held before the last [`Simulation::restore_version`](crate::Simulation::restore_version).
    Abandoned,
    /// One file has a flipped bit or is truncated.
    Corrupt,
}

/// What happens to a host while a fault lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostFault {
    /// The process is down.
    Crash(Crash, DiskFault),
    /// The process crashes after this many more modifying disk operations, and is then down.
    CrashInJob(Crash, u64),
    /// The process is stopped.
    Pause,
    /// The machine sleeps.
    Suspend,
    /// The host receives nothing.
    DropIncoming,
    /// Nothing that the host sends arrives.
    DropOutgoing,
    /// Both directions are cut.
    Isolate,
    /// Writes fail after this many more bytes.
    FullDisk(usize),
    /// No disk job of a server ends.
    StalledDisk,
    /// A pool's worker is taken out of the topology. Its operator's nodes reload one by one, now and when it returns.
    RemovedFromPool,
    /// One file is damaged under the running process.
    CorruptFile,
    /// Each job takes up to this long.
    SlowJobs(Duration),
    /// The wall clock is off by this many seconds.
    ClockStep(i64),
    /// A worker answers with random bytes.
    WrongAnswers,
    /// A client's NAT gives it a new port.
    Rebind,
}

/// A fault, which lasts from [`Simulation::start_fault`](crate::Simulation::start_fault) to its end.
#[derive(Clone, Debug)]
pub enum Fault {
    /// The same fault on each of these hosts.
    Hosts(Vec<HostId>, HostFault),
    /// Nothing from the first hosts reaches the second.
    OneWayPartition(Vec<HostId>, Vec<HostId>),
    /// Nothing passes between the two sides.
    Partition(Vec<HostId>, Vec<HostId>),
    /// Loss, delay, duplication and reordering on every link.
    Network(NetworkConditions),
    /// An operator is malicious. It needs [`Parameters::is_intercepted`](crate::Parameters::is_intercepted).
    Attack(Operator, Attack),
    /// Random, truncated, altered and replayed datagrams arrive at every socket, also from forged addresses.
    Flood,
    /// Each client is offered this multiple of its slots in addition.
    Overload(u32),
    /// The next update also goes to a standby publisher, which takes over although the leader may still run.
    Takeover,
    /// The prefilter files return to those from before the last restore, until the publisher writes new ones.
    AbandonedMirror,
}

impl Fault {
    /// Returns the name of the kind of fault, without its hosts and amounts.
    pub(crate) fn get_kind(&self) -> String {
        let text = match self {
            Self::Hosts(_, HostFault::Crash(crash, disk)) => return format!("{crash:?} with {disk:?} disk"),
            Self::Hosts(_, fault) => format!("{fault:?}"),
            Self::Attack(_, attack) => format!("{attack:?}"),
            other => format!("{other:?}"),
        };
        text.split('(').next().unwrap_or_default().to_owned()
    }
}
