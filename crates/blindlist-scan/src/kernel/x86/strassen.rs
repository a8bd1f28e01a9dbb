//! One level of the Strassen-Winograd algorithm over GF(2): 7 products of half-size matrices instead of 8.
//!
//! With the selections `A` (keys x groups), the table `B` (groups x stripes) and the answers `C`:
//!
//! ```text
//! S1 = A21 + A22    T1 = B11 + B12    P1 = A11 B11    P5 = S1 T1    C11       = P1 + P2
//! S2 = S1 + A11     T2 = T1 + B22     P2 = A12 B21    P6 = S2 T2    C12 + C22 = P7 + P3
//! S3 = A11 + A21    T3 = B12 + B22    P3 = S4 B22     P7 = S3 T3    C21 + C22 = P5 + P4
//! S4 = S2 + A12     T4 = T2 + B21     P4 = A22 T4                   C22       = P1 + P5 + P6 + P7
//! ```
//!
//! The scan accumulates the last column as it stands, and removes `C22` from the other two once, at its end. A product
//! then continues in the registers of the one before it, and each is added to memory once: 7 additions instead of 12.

use super::Simd;

pub(super) const PRODUCT_COUNT: usize = 7;
pub(super) const TABLE_BUFFER_COUNT: usize = 3;

/// The row and column of a quarter of a matrix, from 0.
pub(super) type Part = (usize, usize);

#[derive(Clone, Copy)]
pub(super) enum TableOperand {
    Part(Part),
    Buffer(usize),
}

#[derive(Clone, Copy)]
pub(super) struct Product {
    /// An index into the result of [`sum_selections`].
    pub selection: usize,
    pub table: TableOperand,
    /// Where the sum of the chain up to this product is added.
    pub output: Part,
    /// The buffer and the terms of a table sum for a later chain, which is formed during this product.
    pub table_sum: Option<(usize, [TableOperand; 2])>,
}

const B11: TableOperand = TableOperand::Part((0, 0));
const B12: TableOperand = TableOperand::Part((0, 1));
const B21: TableOperand = TableOperand::Part((1, 0));
const B22: TableOperand = TableOperand::Part((1, 1));
const T1: TableOperand = TableOperand::Buffer(2);
const T2: TableOperand = TableOperand::Buffer(1);
const T3: TableOperand = TableOperand::Buffer(0);
const T4: TableOperand = TableOperand::Buffer(0);

/// The products of a chain share their registers. In order, they are P1, P2; P7, P3; P6; P5, P4.
pub(super) const CHAINS: [&[Product]; 4] = [
    &[
        Product { selection: 0, table: B11, output: (1, 1), table_sum: Some((2, [B11, B12])) },
        Product { selection: 1, table: B21, output: (0, 0), table_sum: Some((0, [B12, B22])) },
    ],
    &[
        Product { selection: 2, table: T3, output: (1, 1), table_sum: Some((1, [T3, B11])) },
        Product { selection: 3, table: B22, output: (0, 1), table_sum: None },
    ],
    &[Product { selection: 4, table: T2, output: (1, 1), table_sum: Some((0, [T2, B21])) }],
    &[
        Product { selection: 5, table: T1, output: (1, 1), table_sum: None },
        Product { selection: 6, table: T4, output: (1, 0), table_sum: None },
    ],
];

/// Returns the selection operand of each product.
#[inline(always)]
pub(super) fn sum_selections<S: Simd>(simd: S, [a11, a12, a21, a22]: [S::Vector; 4]) -> [S::Vector; PRODUCT_COUNT] {
    let s1 = simd.xor(a21, a22);
    let s2 = simd.xor(s1, a11);
    [a11, a12, simd.xor(a11, a21), simd.xor(s2, a12), s2, s1, a22]
}
