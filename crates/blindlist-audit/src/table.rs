//! The report as text.

use std::fmt::{self, Display, Formatter};

use crate::{Report, Verdict, ViolationKind};

const PRINTED_VIOLATIONS_PER_LINK: usize = 3;

impl Display for Verdict {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Constant => "constant",
            Self::ConstantWithGaps => "constant, with whole ticks missing",
            Self::Inconclusive => "inconclusive",
            Self::Violated => "VIOLATED",
        })
    }
}

impl Display for ViolationKind {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::ChangedVolume(volume) => {
                write!(formatter, "a burst of {} datagrams, {} bytes", volume.datagram_count, volume.byte_count)
            }
            Self::SurplusTick => write!(formatter, "a tick in addition to the schedule"),
            Self::ShiftedOffset => write!(formatter, "the offset from another link of the sender changed"),
            Self::UnsteadyRate => write!(formatter, "the ticks follow no single schedule"),
            Self::SilentWhileRunning { seconds } => {
                write!(formatter, "silent for {seconds:.3} s while the sender kept another link's schedule")
            }
            Self::MissingTicks => write!(formatter, "ticks are missing in a run without faults"),
        }
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let width = self.links.iter().map(|link| link.source.len().max(link.destination.len())).fold(11, usize::max);
        let columns = "   tick_ms datagrams     bytes   ticks missing delayed  cut  verdict";
        writeln!(formatter, "{:width$} {:width$}{columns}", "source", "destination")?;
        for link in &self.links {
            write!(formatter, "{:width$} {:width$} {:9.1}", link.source, link.destination, link.tick_ms)?;
            write!(formatter, " {:9} {:9}", link.per_tick.datagram_count, link.per_tick.byte_count)?;
            write!(formatter, " {:7} {:7} {:7}", link.tick_count, link.missing_tick_count, link.delayed_tick_count)?;
            let transport = if link.is_stream { "stream: " } else { "" };
            writeln!(formatter, " {:4}  {transport}{}", link.cut_tick_count, link.verdict)?;
            for violation in link.violations.iter().take(PRINTED_VIOLATIONS_PER_LINK) {
                writeln!(formatter, "    at {:.3} s: {}", violation.time, violation.kind)?;
            }
        }
        if self.is_truncated {
            writeln!(formatter, "warning: a capture file ends inside a packet record")?;
        }
        let tick_count: u64 = self.links.iter().map(|link| link.tick_count).sum();
        let (missing_count, inconclusive_count) = (self.missing_tick_count, self.inconclusive_link_count);
        let violation_count: u64 = self.links.iter().map(|link| link.violation_count).sum();
        write!(
            formatter,
            "{} links, {:.1} s, {} packets, ",
            self.links.len(),
            self.duration_seconds,
            self.packet_count
        )?;
        writeln!(formatter, "{tick_count} ticks, {missing_count} missing, {violation_count} violations")?;
        if self.verdict == Verdict::Inconclusive {
            writeln!(
                formatter,
                "{missing_count} ticks are missing (--max-missing-ticks), and {inconclusive_count} of {} links have too \
                 few ticks (--max-inconclusive-links)",
                self.links.len()
            )?;
        }
        writeln!(formatter, "verdict: {}", self.verdict)
    }
}
