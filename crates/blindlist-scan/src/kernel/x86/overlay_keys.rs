//! Which keys of a block use which overlay. A vector may hold keys of several list versions.

use std::ops::Range;

use super::Simd;
use crate::Overlay;
use crate::kernel::Key;

/// For each of some key vectors, 0xff in the bytes of the keys that use an overlay, or `None` if all do.
pub(super) type KeyMasks<S> = Vec<Option<<S as Simd>::Vector>>;

/// An overlay, and consecutive key vectors that each have a key that uses it.
pub(super) struct OverlayKeys<'a, S: Simd> {
    pub overlay: &'a Overlay,
    pub vectors: Range<usize>,
    pub masks: KeyMasks<S>,
}

/// Returns the overlays of `vector_keys`, which has the keys of each vector.
pub(super) fn group_keys_by_overlay<'a, S: Simd>(simd: S, vector_keys: &[&[Key<'a>]]) -> Vec<OverlayKeys<'a, S>> {
    let mut groups: Vec<OverlayKeys<S>> = Vec::new();
    for (vector, keys) in vector_keys.iter().enumerate() {
        let mut overlays = Vec::from_iter(keys.iter().flat_map(|key| key.overlays).copied());
        overlays.sort_unstable_by_key(|&overlay| std::ptr::from_ref(overlay));
        overlays.dedup_by_key(|overlay| std::ptr::from_ref(*overlay));
        for overlay in overlays {
            let mut mask = [simd.zero()];
            let bytes = &mut S::as_blocks(&mut mask).as_flattened_mut()[..keys.len()];
            for (byte, key) in bytes.iter_mut().zip(*keys) {
                // An overlay that a key lists twice cancels.
                key.overlays.iter().filter(|&&other| std::ptr::eq(other, overlay)).for_each(|_| *byte ^= u8::MAX);
            }
            let mask = bytes.contains(&0).then_some(mask[0]);
            match groups.iter_mut().find(|group| std::ptr::eq(group.overlay, overlay) && group.vectors.end == vector) {
                Some(group) => {
                    group.vectors.end += 1;
                    group.masks.push(mask);
                }
                None => groups.push(OverlayKeys { overlay, vectors: vector..vector + 1, masks: vec![mask] }),
            }
        }
    }
    groups
}
