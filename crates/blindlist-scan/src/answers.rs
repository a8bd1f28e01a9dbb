//! The answers of a scan, to which all its threads add.

use std::sync::Mutex;

use crate::xor_into;

/// The answers of one [`KeyChunk`](crate::kernel::KeyChunk), which share a lock.
///
/// The first contribution overwrites them, so that the caller need not zero a whole batch before the threads start.
pub(crate) struct AnswerChunk<'a> {
    answer_size: usize,
    state: Mutex<ChunkState<'a>>,
}

struct ChunkState<'a> {
    answers: &'a mut [u8],
    is_initialized: bool,
}

impl<'a> AnswerChunk<'a> {
    pub fn new(answers: &'a mut [u8], answer_size: usize) -> Self {
        Self { answer_size, state: Mutex::new(ChunkState { answers, is_initialized: false }) }
    }

    /// Adds one thread's contribution. That of key `i` starts at byte `i * stride` of `partial_answers`.
    #[inline(always)]
    pub fn add_answers(&self, partial_answers: &[u8], stride: usize) {
        let mut state = self.state.lock().expect("another scan thread panicked");
        let is_initialized = std::mem::replace(&mut state.is_initialized, true);
        for (index, answer) in state.answers.chunks_exact_mut(self.answer_size).enumerate() {
            let partial_answer = &partial_answers[index * stride..][..self.answer_size];
            if is_initialized {
                xor_into(answer, partial_answer);
            } else {
                answer.copy_from_slice(partial_answer);
            }
        }
    }
}
