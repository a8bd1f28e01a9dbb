//! The input format of the state machine targets.

const TICK: u8 = 255;
const PAUSE: u8 = 254;
const REQUEST: u8 = 253;
/// Bounds the run time of one input.
const MAX_STEP_COUNT: usize = 2000;

/// One event for the node under test. It is encoded as a selector, one more byte, and for a frame its size and body.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    /// A peer sends one authenticated frame.
    Frame {
        /// Taken modulo the number of peers.
        peer_index: u8,
        /// The frame kind.
        kind: u8,
        /// The frame body.
        body: &'a [u8],
    },
    /// One tick of every link passes.
    Tick,
    /// The square of this many ticks pass while the node is stopped.
    Pause(u8),
    /// The node's user checks or publishes the site with this number.
    Request(u8),
}

impl Step<'_> {
    /// Appends the step to `script`.
    pub fn append_to(self, script: &mut Vec<u8>) {
        match self {
            Self::Frame { peer_index, kind, body } => {
                script.extend([&[peer_index, kind], &(body.len() as u16).to_le_bytes(), body].concat());
            }
            Self::Tick => script.extend([TICK, 0]),
            Self::Pause(duration) => script.extend([PAUSE, duration]),
            Self::Request(site) => script.extend([REQUEST, site]),
        }
    }
}

/// Returns the steps of `script`, up to the first truncated one.
pub fn iter_steps(mut script: &[u8]) -> impl Iterator<Item = Step<'_>> {
    let decode_step = move || {
        let [selector, argument] = *script.split_off(..2)?.first_chunk()?;
        Some(match selector {
            TICK => Step::Tick,
            PAUSE => Step::Pause(argument),
            REQUEST => Step::Request(argument),
            peer_index => {
                let size = u16::from_le_bytes(*script.split_off(..2)?.first_chunk()?);
                Step::Frame { peer_index, kind: argument, body: script.split_off(..usize::from(size))? }
            }
        })
    };
    std::iter::from_fn(decode_step).take(MAX_STEP_COUNT)
}
