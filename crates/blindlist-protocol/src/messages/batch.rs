//! Frames between a frontend and a worker.

use blindlist_link::Shape;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::Message;
use super::control::WorkerStatus;
use crate::{ConfigError, Generation, OperatorSettings, VersionKey};

/// Identifies a slot on its way to the workers and back. As a frame of kind [`Self::KIND`], a slice answer follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct SlotAddress {
    /// A digest of the ticket, sequence number, slot index, version and both keys.
    pub tag: [u8; 16],
    /// The index of the client's lease within its group.
    pub lease_index: U32,
    /// The request's sequence number.
    pub sequence: U32,
    /// The slot's index within the request.
    pub slot_index: U16,
}

impl SlotAddress {
    /// The kind of the frame that carries a slice answer.
    pub const KIND: u8 = 33;
}

/// The start of a key frame. The DPF key for the worker's sub-table follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct KeyHeader {
    /// The slot that the key belongs to.
    pub address: SlotAddress,
    /// The version to evaluate the key against.
    pub version: VersionKey,
}

impl KeyHeader {
    /// The frame kind.
    pub const KIND: u8 = 32;
}

/// Returns what a frontend sends to each worker in every batch interval.
pub fn get_key_shape(
    generation: &Generation,
    settings: &OperatorSettings,
    key_size: usize,
) -> Result<Shape, ConfigError> {
    let frames = [(size_of::<KeyHeader>() + key_size, settings.get_link_slot_count(generation))];
    Shape::fit_frames(settings.datagram_size, &frames, 0).map_err(ConfigError::from_cause)
}

/// Returns what a worker sends to each frontend in every batch interval.
pub fn get_answer_shape(
    generation: &Generation,
    settings: &OperatorSettings,
    slice_answer_size: usize,
) -> Result<Shape, ConfigError> {
    let frames = [
        (WorkerStatus::MAX_SIZE, 1),
        (size_of::<SlotAddress>() + slice_answer_size, settings.get_link_slot_count(generation)),
    ];
    Shape::fit_frames(settings.datagram_size, &frames, 0).map_err(ConfigError::from_cause)
}
