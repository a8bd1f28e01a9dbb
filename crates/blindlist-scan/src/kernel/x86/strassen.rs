//! Strassen's algorithm over GF(2), which needs 7 products of half-size matrices where the definition needs 8.
//!
//! The recursion is flattened (Huang et al., "Strassen's Algorithm Reloaded", SC 2016): each product multiplies a
//! sum of selection parts by a sum of table parts.

/// The row and column of a part of a matrix.
pub(super) type Part = (usize, usize);

/// For each product: its selection parts (keys, groups), its table parts (groups, stripes) and the output parts
/// (keys, stripes) that it is added to.
const STRASSEN_PRODUCTS: [[&[Part]; 3]; 7] = [
    [&[(0, 0)], &[(0, 1), (1, 1)], &[(0, 1), (1, 1)]],
    [&[(0, 0), (0, 1)], &[(1, 1)], &[(0, 0), (0, 1)]],
    [&[(0, 1), (1, 1)], &[(1, 0), (1, 1)], &[(0, 0)]],
    [&[(0, 0), (1, 1)], &[(0, 0), (1, 1)], &[(0, 0), (1, 1)]],
    [&[(0, 0), (1, 0)], &[(0, 0), (0, 1)], &[(1, 1)]],
    [&[(1, 0), (1, 1)], &[(0, 0)], &[(1, 0), (1, 1)]],
    [&[(1, 1)], &[(0, 0), (1, 0)], &[(0, 0), (1, 0)]],
];

/// One of the `7^depth` products. Each list has at most `2^depth` parts.
pub(super) struct Product {
    pub selection_parts: Vec<Part>,
    pub table_parts: Vec<Part>,
    pub output_parts: Vec<Part>,
}

pub(super) fn list_products(depth: u32) -> Vec<Product> {
    let list_parts = |index: usize, matrix: usize| {
        (0..depth).rev().fold(vec![(0, 0)], |outer_parts, level| {
            let inner_parts = STRASSEN_PRODUCTS[index / 7usize.pow(level) % 7][matrix];
            let subdivide = |(row, column)| inner_parts.iter().map(move |part| (2 * row + part.0, 2 * column + part.1));
            outer_parts.into_iter().flat_map(subdivide).collect()
        })
    };
    let build_product = |index| Product {
        selection_parts: list_parts(index, 0),
        table_parts: list_parts(index, 1),
        output_parts: list_parts(index, 2),
    };
    (0..7usize.pow(depth)).map(build_product).collect()
}
