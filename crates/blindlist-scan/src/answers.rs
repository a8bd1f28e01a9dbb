//! The answers of a scan, to which all its threads add.

use std::sync::Mutex;

use crate::xor_into;

/// The answers of one [`KeyChunk`](crate::kernel::KeyChunk), which share a lock.
pub(crate) struct AnswerChunk<'a>(Mutex<Vec<&'a mut [u8]>>);

impl<'a> AnswerChunk<'a> {
    pub fn new(answers: Vec<&'a mut [u8]>) -> Self {
        Self(Mutex::new(answers))
    }

    /// Adds one thread's contribution. That of key `i` starts at byte `i * stride` of `partial_answers`.
    #[inline(always)]
    pub fn add_answers(&self, partial_answers: &[u8], stride: usize) {
        let mut answers = self.0.lock().expect("another scan thread panicked");
        for (index, answer) in answers.iter_mut().enumerate() {
            let partial_answer = &partial_answers[index * stride..][..answer.len()];
            xor_into(answer, partial_answer);
        }
    }
}
