//! Seeded mutations, for `cargo test` and beside libFuzzer's own.

use blindlist_protocol::encode;
use blindlist_runtime::Random;

use crate::harness::{Step, iter_steps};

/// Changes a few bytes of `input`. Protocol integers are varints, so some changes put an extreme one in place of a byte.
pub fn mutate_bytes(random: &mut dyn Random, input: &mut Vec<u8>) {
    let [start, source] = [(); 2].map(|()| random.next_below(input.len() as u64) as usize);
    let (next, end) = (input.len().min(start + 1), input.len().min(start + 1 + random.next_below(12) as usize));
    match random.next_below(8) {
        0 => drop(input.drain(start..end)),
        1 => drop(input.splice(start..start, input[source..].iter().take(end - start).copied().collect::<Vec<_>>())),
        2 => input[start..end].fill([0, 0xff][random.next_below(2) as usize]),
        3 => random.fill_bytes(&mut input[start..end]),
        4 | 5 => {
            let extreme = [u64::MAX, u64::MAX >> 1, u32::MAX.into(), 4][random.next_below(4) as usize];
            input.splice(start..next, encode(&(extreme - random.next_below(3))));
        }
        _ => input[start..next].iter_mut().for_each(|byte| *byte ^= 1 << random.next_below(8)),
    }
}

/// Changes one step of an input that is one byte and then a script, and keeps the other steps intact.
pub fn mutate_script(random: &mut dyn Random, input: &mut Vec<u8>) {
    let mut steps: Vec<_> = iter_steps(input.get(1..).unwrap_or_default()).collect();
    if steps.is_empty() {
        return mutate_bytes(random, input);
    }
    let [index, other] = [(); 2].map(|()| random.next_below(steps.len() as u64) as usize);
    let (value, mut new_body) = (random.next_below(32) as u8, Vec::new());
    match (random.next_below(12), steps[index]) {
        (0, _) => drop(steps.drain(index..steps.len().min(index + 1 + usize::from(value)))),
        (1, step) => steps.insert(other, step),
        (2, _) => drop(steps.splice(index..index, vec![Step::Tick; value.into()])),
        (3, _) => steps.insert(index, Step::Pause(value)),
        (4, Step::Frame { kind, body, .. }) => steps.insert(other, Step::Frame { peer_index: value, kind, body }),
        (_, Step::Frame { peer_index, kind, body }) => {
            // The fields that no signature covers are mostly at the ends of a body.
            let boundary = [body.len(), body.len().min(32), body.len().saturating_sub(24)][usize::from(value % 3)];
            let mut parts = <[&[u8]; 2]>::from(body.split_at(boundary)).map(<[u8]>::to_vec);
            mutate_bytes(random, &mut parts[usize::from(value % 3 == 2)]);
            new_body.extend(parts.concat());
            steps[index] = Step::Frame { peer_index, kind, body: &new_body };
        }
        _ => steps.insert(index, Step::Request(value % 4)),
    }
    let mut output = vec![input[0]];
    steps.iter().for_each(|step| step.append_to(&mut output));
    *input = output;
}
