//! What a frontend sends to its clients: the status, the decoded shares and the lane.

use std::time::Duration;

use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::batch::SlotAddress;
use blindlist_protocol::messages::client::{Admission, ListedVersion, ResponseStatus};
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::{ProfileListing, decode};
use blindlist_runtime::{Now, PREFETCH_COUNT};

use super::Frontend;
use super::requests::DueSlot;
use super::versions::ServedVersions;

/// What the responses of one tick are assembled in, one after another.
#[derive(Default)]
struct ResponseBuffers {
    due_slots: Vec<DueSlot>,
    listed_versions: Vec<ListedVersion>,
}

impl Frontend {
    /// Passes the pacer the responses that are due in `tick`. The ticks from `first_skipped_tick` up to it did not run.
    pub(super) fn seal_responses(&mut self, now: Now, first_skipped_tick: u64, tick: u64) {
        let versions = self.versions.list_versions(now.time);
        let (timing, buffers) = (self.clients.timing, &mut ResponseBuffers::default());
        // A skipped batch is only a small part of a long client tick, so its sessions still get that tick's response.
        let first_tick = first_skipped_tick.max(tick.saturating_sub((timing.period / 4).min(timing.delay)));
        for reply_tick in first_tick..=tick {
            // A session may leave the list, and the last one then takes its position.
            for position in (0..self.clients.replies.get_sessions(reply_tick).len()).rev() {
                let session_indices = self.clients.replies.get_sessions(reply_tick);
                let session_index = session_indices[position];
                if (position + 1).is_multiple_of(PREFETCH_COUNT) {
                    let next_indices = &session_indices[position + 1 - PREFETCH_COUNT..=position];
                    self.listener.prefetch_sessions(next_indices);
                    self.clients.prefetch_for_responses(next_indices);
                }
                if self.clients.begin_response(session_index, reply_tick, &self.workers, &mut buffers.due_slots) {
                    buffers.due_slots.iter().filter(|due| due.slot.is_served).for_each(|due| self.record_margin(due));
                    self.send_to_client(now, session_index, &versions, buffers);
                }
            }
        }
        for session_index in std::mem::take(&mut self.clients.status_queue) {
            let Some(session) = self.clients.get_session(session_index) else { continue };
            if std::mem::take(&mut session.is_in_status_queue) && session.phase.is_none() {
                self.send_to_client(now, session_index, &versions, buffers);
            }
        }
    }

    fn record_margin(&mut self, due: &DueSlot) {
        let Some(due_tick) = due.due_tick else { return };
        let timeout_time = self.links.batch_schedule.get_deadline(due_tick + self.clients.timing.slack);
        let margin = due.slot.answers.decodable_time.map_or(Duration::ZERO, |time| timeout_time - time);
        self.deadline_margin.record_margin(margin, self.reply_timeout);
    }

    /// Sends a response to a session that has a phase, and a lone status to any other.
    fn send_to_client(
        &mut self,
        now: Now,
        session_index: u32,
        versions: &ServedVersions,
        buffers: &mut ResponseBuffers,
    ) {
        let lease_index = self.clients.get_session(session_index).and_then(|session| session.lease_index);
        let ticket = lease_index.and_then(|lease_index| self.clients.leases.issue_ticket(now, lease_index));
        let admission = ticket.map_or_else(|| Admission::Full(self.clients.leases.draw_tag_key()), Admission::Admitted);
        let Some(session) = self.clients.get_session(session_index) else { return };
        let listed = versions.iter_listed(session.version_number.map(u64::from));
        buffers.listed_versions.clear();
        buffers
            .listed_versions
            .extend(listed.map(|listed| ListedVersion::new(listed.version, listed.validity_ms, &admission)));
        let status = ResponseStatus {
            acknowledged_sequence: session.acknowledged_sequence.unwrap_or_default(),
            admission,
            directory_serial: self.directories.summary.serial,
            versions: std::mem::take(&mut buffers.listed_versions),
        };
        let shape = if session.phase.is_some() { self.layout.response_shape } else { self.layout.status_shape };
        self.listener.send_tick(now, session.id, shape, &mut self.pacer, |writer| {
            status.write_frame(writer);
            if let Some(announcement) = self.keys.create_announcement(&admission) {
                announcement.write_after_status(writer, &status);
            }
            for DueSlot { slot, due_tick } in &buffers.due_slots {
                let share = self.workers.decode_share(&slot.answers);
                self.counters.adopted += u64::from(due_tick.is_none());
                let SlotAddress { sequence, slot_index, .. } = slot.address;
                let header = FragmentHeader { sequence, slot_index, fragment_index: 0 };
                self.layout.fragments.write_share(writer, header, self.member_index, share);
                match share {
                    Some(_) => self.counters.answered += 1,
                    None => self.counters.record_refusal(slot, &self.workers),
                }
            }
            if let Some(listing) = &self.directories.profile_listing {
                // It takes room from the lane.
                writer.push_bytes(ProfileListing::KIND, listing);
            }
            let Some(pending) = &mut session.pending else { return };
            pending.lane.write_chunks(writer, |name| {
                let name = decode(name).ok()?;
                self.keys
                    .find_object(name)
                    .or(self.directories.objects.get(&name))
                    .cloned()
                    .or_else(|| self.versions.find_object(name))
            });
        });
        buffers.listed_versions = status.versions;
        self.clients.finish_response(session_index, &mut buffers.due_slots);
    }
}
