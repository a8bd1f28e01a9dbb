//! The operands `S1` to `S4` and `T1` to `T4` of the [formulas](super::inner), in the order of the products.

use crate::kernel::x86::Simd;

pub(super) const PRODUCT_COUNT: usize = 7;

/// Returns the selection operand of each product.
#[inline(always)]
pub(super) fn sum_selections<S: Simd>(simd: S, [a11, a12, a21, a22]: [S::Vector; 4]) -> [S::Vector; PRODUCT_COUNT] {
    let s1 = simd.xor(a21, a22);
    let s2 = simd.xor(s1, a11);
    [a11, a12, simd.xor(a11, a21), simd.xor(s2, a12), s2, s1, a22]
}

/// Returns the table operand of each product.
#[inline(always)]
pub(super) fn sum_table<S: Simd>(simd: S, [b11, b12, b21, b22]: [S::Vector; 4]) -> [S::Vector; PRODUCT_COUNT] {
    let t1 = simd.xor(b11, b12);
    let t2 = simd.xor(t1, b22);
    [b11, b21, simd.xor(b12, b22), b22, t2, t1, simd.xor(t2, b21)]
}
