//! One level of Strassen's algorithm over GF(2): 7 products of half-size matrices where the definition needs 8.
//!
//! Each product multiplies a sum of selection parts by a sum of table parts, and is added to its output parts at once
//! (the ABC variant of Huang et al., "Strassen's Algorithm Reloaded", SC 2016).

/// The row and column of a quarter of a matrix.
pub(super) type Part = (usize, usize);

/// Each list has one or two parts.
pub(super) struct Product {
    /// Keys and groups.
    pub selection_parts: &'static [Part],
    /// Groups and stripes.
    pub table_parts: &'static [Part],
    /// Keys and stripes.
    pub output_parts: &'static [Part],
}

pub(super) const PRODUCTS: [Product; 7] = [
    define_product(&[(0, 0)], &[(0, 1), (1, 1)], &[(0, 1), (1, 1)]),
    define_product(&[(0, 0), (0, 1)], &[(1, 1)], &[(0, 0), (0, 1)]),
    define_product(&[(0, 1), (1, 1)], &[(1, 0), (1, 1)], &[(0, 0)]),
    define_product(&[(0, 0), (1, 1)], &[(0, 0), (1, 1)], &[(0, 0), (1, 1)]),
    define_product(&[(0, 0), (1, 0)], &[(0, 0), (0, 1)], &[(1, 1)]),
    define_product(&[(1, 0), (1, 1)], &[(0, 0)], &[(1, 0), (1, 1)]),
    define_product(&[(1, 1)], &[(0, 0), (1, 0)], &[(0, 0), (1, 0)]),
];

const fn define_product(
    selection_parts: &'static [Part],
    table_parts: &'static [Part],
    output_parts: &'static [Part],
) -> Product {
    Product { selection_parts, table_parts, output_parts }
}
