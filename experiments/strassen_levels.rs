//! The row product alone, with AVX-512 and GFNI, for any number of Strassen levels, register tile and blocking. It
//! includes the selection sums but no key expansion. Variants alternate, and each is first compared with the definition.
//!
//! rustc -O -C target-cpu=native --edition 2024 experiments/strassen_levels.rs -o strassen_levels
//! ./strassen_levels THREADS ROUNDS LEVELS,TILE_VECTORS,KEY_VECTORS,TILE_LEAVES,PART_STRIPES,PREFETCH_SELECTIONS ...
#![allow(unsafe_op_in_unsafe_fn)]

use std::arch::{asm, x86_64::*};
use std::sync::Barrier;

type Vector = __m512i;
type Parts = Vec<(usize, usize)>;
/// A leaf has 128 stripes of 128 groups, and a vector holds the 8 words of one group in one stripe.
const LEAF_LENGTH: usize = 128 * 128 + 592;
const LEAF_COUNT: usize = 64;
const STRASSEN: [[&[(usize, usize)]; 3]; 7] = [
    [&[(0, 0)], &[(0, 1), (1, 1)], &[(0, 1), (1, 1)]],
    [&[(0, 0), (0, 1)], &[(1, 1)], &[(0, 0), (0, 1)]],
    [&[(0, 1), (1, 1)], &[(1, 0), (1, 1)], &[(0, 0)]],
    [&[(0, 0), (1, 1)], &[(0, 0), (1, 1)], &[(0, 0), (1, 1)]],
    [&[(0, 0), (1, 0)], &[(0, 0), (0, 1)], &[(1, 1)]],
    [&[(1, 0), (1, 1)], &[(0, 0)], &[(1, 0), (1, 1)]],
    [&[(1, 1)], &[(0, 0), (1, 0)], &[(0, 0), (1, 0)]],
];

unsafe extern "C" {
    fn aligned_alloc(alignment: usize, size: usize) -> *mut u64;
    fn madvise(address: *mut u64, size: usize, advice: i32) -> i32;
    fn clock_gettime(clock: i32, time: &mut [i64; 2]) -> i32;
}

unsafe fn allocate_random(length: usize) -> *mut Vector {
    let size = (64 * length).next_multiple_of(2 << 20);
    let words = aligned_alloc(2 << 20, size);
    madvise(words, size, 14);
    for index in 0..size / 8 {
        let value = (words.add(index) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        *words.add(index) = (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    }
    words.cast()
}

unsafe fn read_cpu_time() -> f64 {
    let mut time = [0; 2];
    clock_gettime(3, &mut time);
    time[0] as f64 + time[1] as f64 * 1e-9
}

/// Returns the selection, table and output parts of each product.
fn list_products(level_count: usize) -> Vec<[Parts; 3]> {
    if level_count == 0 {
        return vec![[(); 3].map(|()| vec![(0, 0)])];
    }
    let combine = |outer: &Parts, inner: &[(usize, usize)]| {
        outer.iter().flat_map(|a| inner.iter().map(move |b| (2 * a.0 + b.0, 2 * a.1 + b.1))).collect()
    };
    let expand = |outer: [Parts; 3]| STRASSEN.map(|inner| [0, 1, 2].map(|index| combine(&outer[index], inner[index])));
    list_products(level_count - 1).into_iter().flat_map(expand).collect()
}

#[inline(always)]
unsafe fn xor3(mut first: Vector, second: Vector, third: Vector) -> Vector {
    asm!("vpternlogq {}, {}, {}, 0x96", inout(zmm_reg) first, in(zmm_reg) second, in(zmm_reg) third,
        options(pure, nomem, nostack, preserves_flags));
    first
}

#[inline(always)]
unsafe fn add_terms<const TERMS: usize>(base: *const Vector, terms: &[u32; 8], index: usize) -> Vector {
    let mut sum = *base.add(terms[0] as usize + index);
    for term in 1..TERMS {
        sum = _mm512_xor_si512(sum, *base.add(terms[term] as usize + index));
    }
    sum
}

#[inline(always)]
unsafe fn prefetch_lines<const COUNT: usize>(address: *const Vector) {
    (0..COUNT).for_each(|index| _mm_prefetch::<_MM_HINT_T0>(address.add(index).cast()));
}

/// One call of the innermost loop. Offsets are in vectors, and `table` is in words.
#[derive(Clone, Default)]
struct Call {
    selections: u32,
    table: u32,
    is_table_sum: bool,
    term_count: u8,
    is_outer_sum: bool,
    output_count: u8,
    prefetch_base: u8,
    prefetch: u32,
    prefetch_stride: u32,
    next_selections: u32,
    target: u32,
    terms: [u32; 8],
    outputs: [u32; 8],
}

#[derive(Clone, Copy)]
struct Pointers {
    table: *const Vector,
    /// The bases of the terms and of the target of a table sum.
    terms: *const Vector,
    target: *mut Vector,
    selections: *mut Vector,
    table_sums: *mut Vector,
    outputs: *mut Vector,
}

#[inline(always)]
unsafe fn run_call<const V: usize, const C: usize, const LINES: usize, const TERMS: usize>(
    call: &Call,
    pointers: Pointers,
    mut prefetch: *const i8,
    pair_count: usize,
) {
    let mut sums = [[_mm512_setzero_si512(); C]; V];
    let selections = pointers.selections.add(call.selections as usize);
    let table = if call.is_table_sum { pointers.table_sums } else { pointers.table };
    let table = table.cast::<i64>().add(call.table as usize);
    let (terms, target) = (call.terms, pointers.target.add(call.target as usize));
    let (stride, next) = (call.prefetch_stride as usize, pointers.selections.add(call.next_selections as usize));
    for pair in 0..pair_count {
        _mm_prefetch::<_MM_HINT_T1>(prefetch);
        prefetch = prefetch.wrapping_add(stride);
        for line in 0..LINES {
            _mm_prefetch::<_MM_HINT_T1>(next.wrapping_add(pair * LINES + line).cast());
        }
        for column in 0..C {
            let even = _mm512_set1_epi64(*table.add(16 * pair + column));
            let odd = _mm512_set1_epi64(*table.add(16 * pair + 8 + column));
            for vector in 0..V {
                sums[vector][column] = xor3(
                    sums[vector][column],
                    _mm512_gf2p8affine_epi64_epi8::<0>(*selections.add(2 * pair * V + vector), even),
                    _mm512_gf2p8affine_epi64_epi8::<0>(*selections.add((2 * pair + 1) * V + vector), odd),
                );
            }
        }
        if TERMS > 0 {
            *target.add(pair) = add_terms::<TERMS>(pointers.terms, &terms, pair);
        }
    }
    for &output in call.outputs.get_unchecked(..call.output_count as usize) {
        let output = pointers.outputs.add(output as usize);
        for index in 0..V * C {
            *output.add(index) = _mm512_xor_si512(*output.add(index), sums[index / C][index % C]);
        }
    }
}

struct Variant {
    name: String,
    /// Letters after a colon: `t`, `o` and `s` keep the table, the outputs or the selections cached, and `x` and `y`
    /// leave out table sums and further outputs (wrong results, as upper bounds).
    /// `O`, `T` and `S` prefetch outputs, the start of table terms and the start of selections to the L1 cache.
    flags: String,
    parameters: [usize; 6],
    products: Vec<[Parts; 3]>,
    calls: Vec<Call>,
}

impl Variant {
    fn new(name: &str) -> Self {
        let (numbers, flags) = name.split_once(':').unwrap_or((name, ""));
        let parameters: [usize; 6] = Vec::from_iter(numbers.split(',').map(|n| n.parse().unwrap())).try_into().unwrap();
        let [levels, tile_vectors, vectors, leaves, stripes, lines] = parameters;
        let mut products = list_products(levels);
        // The first product has one table term, so that no sum crosses a panel's boundary.
        let first = products.iter().position(|product| product[1].len() == 1).unwrap();
        products.rotate_left(first);
        let (part_vectors, groups, width) = (vectors >> levels, (128 * leaves) >> levels, 16 / tile_vectors);
        let mut variant = Self { name: name.into(), flags: flags.into(), parameters, products, calls: Vec::new() };
        let get_term = |(group_part, stripe_part): (usize, usize), stripe: usize| {
            get_table_index(groups, group_part * groups, stripe_part * stripes + stripe)
        };
        let (step_count, step_calls) = (variant.products.len() * stripes, part_vectors / 2);
        for step in 0..step_count {
            let (index, stripe, next) = (step / stripes, step % stripes, (step + 1) % step_count);
            let ([_, table, outputs], next_table) = (&variant.products[index], &variant.products[next / stripes][1]);
            for call_index in 0..step_calls {
                let (vector, column) = (call_index * width / 8 * tile_vectors, call_index * width % 8);
                let is_table_sum = table.len() > 1;
                let mut call = Call {
                    selections: ((index * part_vectors + vector) * groups) as u32,
                    next_selections: ((index + 1) % variant.products.len() * part_vectors * groups
                        + (stripe * step_calls + call_index) * groups / 2 * lines % (part_vectors * groups))
                        as u32,
                    table: (8 * if is_table_sum { step % 2 * groups } else { get_term(table[0], stripe) } + column)
                        as u32,
                    is_table_sum,
                    output_count: outputs.len() as u8,
                    ..Call::default()
                };
                for (output, &(keys, part)) in call.outputs.iter_mut().zip(outputs) {
                    let column = 8 * (part * stripes + stripe) + column;
                    *output = variant.get_output_index(keys * part_vectors + vector, column) as u32;
                }
                if call_index < 2 && next_table.len() > 1 {
                    call.term_count = next_table.len() as u8;
                    call.target = (next % 2 * groups + call_index * groups / 2) as u32;
                    for (term, &part) in call.terms.iter_mut().zip(next_table) {
                        *term = (get_term(part, next % stripes) + call_index * groups / 2) as u32;
                    }
                }
                call.selections %= if flags.contains('s') { (part_vectors * groups) as u32 } else { u32::MAX };
                call.term_count *= !flags.contains('x') as u8;
                call.output_count *= !flags.contains('y') as u8;
                call.output_count = call.output_count.max(1);
                variant.calls.push(call);
            }
        }
        let panel_stripes = stripes << levels;
        let span = groups.max(128);
        let get_region = |group| (0, 64 * get_table_index(groups, group, 0), 64 * panel_stripes * span);
        let mut regions = Vec::from_iter((0..128 * leaves).step_by(span).map(get_region));
        if flags.contains('p') {
            let sum_calls = variant.calls.iter_mut().filter(|call| call.term_count == 0);
            for (index, call) in (0..8).zip(sum_calls) {
                let offset = (index / 4 * LEAF_LENGTH + index % 4 * 64) as u32;
                (call.is_outer_sum, call.term_count, call.target) = (true, 2, offset);
                call.terms[..2].copy_from_slice(&[offset, offset + 2 * LEAF_LENGTH as u32]);
            }
            if !flags.contains('1') {
                regions.extend([256, 384].map(get_region));
            }
        }
        regions.push((1, 0, panel_stripes * vectors * 512));
        let (mut remaining, mut calls) = (regions.iter().map(|region| region.2).sum::<usize>(), &mut variant.calls[..]);
        for (base, start, size) in regions {
            let count = calls.len() * size / remaining;
            let stride = size.div_ceil(count * groups / 2);
            for (index, call) in calls.split_off_mut(..count).unwrap().iter_mut().enumerate() {
                (call.prefetch_base, call.prefetch_stride) = (base, stride as u32);
                call.prefetch = (start + index * stride * groups / 2) as u32;
            }
            remaining -= size;
        }
        variant
    }

    fn get_output_index(&self, vector: usize, column: usize) -> usize {
        let width = 16 / self.parameters[1];
        (column / width * self.parameters[2] + vector) * width + column % width
    }

    /// The selections of the key vectors overlap in memory, so they stay cached as freshly expanded ones would.
    #[inline(never)]
    unsafe fn sum_selections<const V: usize>(&self, expanded: *const Vector, sums: *mut Vector) {
        let [levels, _, vectors, leaves, ..] = self.parameters;
        let (part_vectors, groups) = (vectors >> levels, (128 * leaves) >> levels);
        for vector in 0..part_vectors {
            for (index, [parts, ..]) in self.products.iter().enumerate() {
                let mut terms = [0; 8];
                for (term, &(keys, part)) in terms.iter_mut().zip(parts) {
                    *term = (get_selection_offset(keys * part_vectors + vector) + part * groups) as u32;
                }
                let target = sums.add((index * part_vectors + vector / V * V) * groups + vector % V);
                macro_rules! dispatch {
                    ($($count:literal)*) => { match parts.len() {
                        $($count => (0..groups).for_each(|group| *target.add(group * V) = add_terms::<$count>(expanded, &terms, group)),)*
                        _ => unreachable!(),
                    } };
                }
                dispatch!(1 2 4 8);
            }
        }
    }

    #[inline(never)]
    unsafe fn run_tiles<const V: usize, const C: usize, const LINES: usize>(
        &self,
        all: Pointers,
        expanded: *const Vector,
    ) {
        let [levels, _, vectors, leaves, stripes, _] = self.parameters;
        let (panel_stripes, pair_count) = (stripes << levels, (64 * leaves) >> levels);
        let [cached_table, cached_outputs, fetch_outputs, fetch_terms, fetch_selections] =
            ['t', 'o', 'O', 'T', 'S'].map(|flag| self.flags.contains(flag));
        for leaf in (0..LEAF_COUNT).step_by(leaves) {
            self.sum_selections::<V>(expanded, all.selections);
            for stripe in (0..128).step_by(panel_stripes) {
                let get_panel = |stripe: usize| Pointers {
                    table: all.table.add(
                        get_table_index(2 * pair_count, 128 * (leaf + stripe / 128 * leaves), stripe % 128)
                            * !cached_table as usize,
                    ),
                    outputs: all.outputs.add(stripe % 128 * 8 * vectors * !cached_outputs as usize),
                    ..all
                };
                let (pointers, next) = (get_panel(stripe), get_panel(stripe + panel_stripes));
                let pointers = Pointers { terms: pointers.table, ..pointers };
                for (index, call) in self.calls.iter().enumerate() {
                    let next_call = self.calls.get(index + 1).unwrap_or(call);
                    for &output in &call.outputs[..call.output_count as usize * fetch_outputs as usize] {
                        prefetch_lines::<16>(pointers.outputs.add(output as usize));
                    }
                    for &term in &next_call.terms[..next_call.term_count as usize * fetch_terms as usize] {
                        prefetch_lines::<8>(pointers.table.add(term as usize));
                    }
                    if fetch_selections {
                        prefetch_lines::<8>(pointers.selections.add(next_call.selections as usize));
                    }
                    let base = if call.prefetch_base == 0 { next.table } else { next.outputs };
                    let prefetch = base.cast::<i8>().wrapping_add(call.prefetch as usize);
                    match call.term_count {
                        0 => run_call::<V, C, LINES, 0>(call, pointers, prefetch, pair_count),
                        2 => run_call::<V, C, LINES, 2>(call, pointers, prefetch, pair_count),
                        4 => run_call::<V, C, LINES, 4>(call, pointers, prefetch, pair_count),
                        _ => run_call::<V, C, LINES, 8>(call, pointers, prefetch, pair_count),
                    }
                }
            }
        }
    }

    /// Flag `p`: the memory accesses of an outer level, whose 7 products each have sums of their own. Results are wrong.
    #[inline(never)]
    unsafe fn run_outer_level(&self, all: Pointers, expanded: *const Vector) {
        let (vectors, buffers) = (self.parameters[2], all.selections.add(1 << 18));
        let single_term = Variant::new(&format!("{}1", self.name));
        let output_stride = if self.flags.contains('o') { 0 } else { 8 * vectors };
        for leaf in (0..LEAF_COUNT).step_by(4) {
            let expanded_tile = all.selections.add(1 << 17);
            (0..1024 * vectors).for_each(|index| *expanded_tile.add(index) = *expanded.add(index % 128));
            for product in 0..7 {
                let part_length = 64 * vectors;
                for index in 0..part_length {
                    let [a, b, c, d] = [0, 1, 2, 3].map(|part| {
                        let load = |quarter: usize| *expanded_tile.add(4 * (quarter % 4 * part_length + index) + part);
                        _mm512_xor_si512(load(product), load(product + (product > 1) as usize))
                    });
                    let xor = _mm512_xor_si512;
                    let sums = [a, b, d, xor(a, c), xor(c, d), xor(xor(c, d), a), xor(xor(c, d), xor(a, b))];
                    (0..7).for_each(|target| *all.selections.add(target * part_length + index) = sums[target]);
                }
                let get_terms = |panel: usize| {
                    let step = 32 * product + panel;
                    all.table.add((leaf + step / 224 * 4) * LEAF_LENGTH + step % 224 % 64 * 256)
                };
                for panel in 0..32 {
                    let get_outputs = |panel: usize| all.outputs.add((32 * product + panel) % 224 * output_stride);
                    let table = buffers.add(panel % 2 * 256);
                    let inner = Pointers { table, terms: table, outputs: get_outputs(panel), ..all };
                    let outer =
                        Pointers { terms: get_terms(panel + 1), target: buffers.add((panel + 1) % 2 * 256), ..inner };
                    let next = [get_terms(panel + 2), get_outputs(panel + 1)];
                    for call in if product > 1 { &self.calls } else { &single_term.calls } {
                        let prefetch =
                            next[call.prefetch_base as usize].cast::<i8>().wrapping_add(call.prefetch as usize);
                        match (call.term_count, call.is_outer_sum) {
                            (2, false) => run_call::<2, 8, 0, 2>(call, inner, prefetch, 64),
                            (2, true) if product > 1 => run_call::<2, 8, 0, 2>(call, outer, prefetch, 64),
                            _ => run_call::<2, 8, 0, 0>(call, inner, prefetch, 64),
                        }
                    }
                }
            }
        }
    }

    /// Returns the number of instructions that the definition would need.
    unsafe fn multiply_rows(&self, pointers: Pointers, expanded: *const Vector) -> usize {
        if self.flags.contains('p') {
            self.run_outer_level(pointers, expanded);
            return 2 * self.parameters[2] * LEAF_COUNT * 128 * 1024;
        }
        match (self.parameters[1], self.parameters[5]) {
            (2, 0) => self.run_tiles::<2, 8, 0>(pointers, expanded),
            (4, 0) => self.run_tiles::<4, 4, 0>(pointers, expanded),
            (2, 1) => self.run_tiles::<2, 8, 1>(pointers, expanded),
            (4, 1) => self.run_tiles::<4, 4, 1>(pointers, expanded),
            (4, 2) => self.run_tiles::<4, 4, 2>(pointers, expanded),
            _ => panic!("unsupported variant {}", self.name),
        }
        self.parameters[2] * LEAF_COUNT * 128 * 1024
    }

    unsafe fn verify_product(&self, pointers: Pointers, expanded: *const Vector) {
        pointers.outputs.write_bytes(0, self.parameters[2] * 1024);
        self.multiply_rows(pointers, expanded);
        for (vector, column) in (0..64).map(|index| (index * 7 % self.parameters[2], index * 331 % 1024)) {
            let mut sum = *pointers.outputs.add(self.get_output_index(vector, column));
            for group in 0..LEAF_COUNT * 128 {
                let words = pointers.table.add(get_table_index(
                    (128 * self.parameters[3]) >> self.parameters[0],
                    group,
                    column / 8,
                ));
                let selection = *expanded.add(get_selection_offset(vector) + group % (128 * self.parameters[3]));
                let word = _mm512_set1_epi64(*words.cast::<i64>().add(column % 8));
                sum = _mm512_xor_si512(sum, _mm512_gf2p8affine_epi64_epi8::<0>(selection, word));
            }
            assert_eq!(_mm512_test_epi64_mask(sum, sum), 0, "wrong product of variant {}", self.name);
        }
    }
}

/// If a part has more groups than a leaf, its leaves are interleaved so that its stripes are contiguous.
fn get_table_index(part_groups: usize, group: usize, stripe: usize) -> usize {
    let span = part_groups.max(128);
    group / span * (span / 128) * LEAF_LENGTH + stripe * span + group % span
}

fn get_selection_offset(vector: usize) -> usize {
    vector * 37
}

unsafe fn run_limit(data: *const Vector) -> usize {
    asm!(
        ".irp r,16,17,18,19,20,21,22,23,24,25,26,27,30,31", "vmovdqa64 zmm\\r, [rsi+64*\\r]", ".endr",
        "2:", ".irp r,16,17,18,19,20,21,22,23,24,25,26,27",
        "vgf2p8affineqb zmm0, zmm\\r, zmm30, 0", "vgf2p8affineqb zmm1, zmm\\r, zmm31, 0",
        ".endr", "dec rcx", "jnz 2b", inout("rcx") 5_000_000u64 => _, in("rsi") data, clobber_abi("C"),
    );
    24 * 5_000_000
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [thread_count, round_count]: [usize; 2] = [1, 2].map(|index| arguments[index].parse().unwrap());
    let variants: Vec<_> = arguments[3..].iter().map(|name| Variant::new(name)).collect();
    let barrier = Barrier::new(thread_count);
    let run_thread = || unsafe {
        let [table, selections, table_sums, outputs] =
            [(LEAF_COUNT + 8) * LEAF_LENGTH, 1 << 19, 1 << 14, 1 << 17].map(|length| allocate_random(length));
        let (pointers, expanded) = (
            Pointers { table, terms: table, target: table_sums, selections, table_sums, outputs },
            table_sums.add(1024),
        );
        variants
            .iter()
            .filter(|variant| !variant.flags.contains(['t', 'o', 's', 'x', 'y', 'p']))
            .for_each(|variant| variant.verify_product(pointers, expanded));
        let mut rates = vec![0.0; variants.len() + 1];
        for _ in 0..round_count {
            for (index, rate) in rates.iter_mut().enumerate() {
                barrier.wait();
                let (start, mut count) = (read_cpu_time(), 0);
                while count < 250_000_000 {
                    count += variants
                        .get(index)
                        .map_or_else(|| run_limit(table), |variant| variant.multiply_rows(pointers, expanded));
                }
                *rate += count as f64 / (read_cpu_time() - start) / (round_count * thread_count) as f64;
            }
        }
        rates
    };
    let rates: Vec<Vec<f64>> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let sum_rates = |index: usize| rates.iter().map(|rates| rates[index]).sum::<f64>();
    println!("limit {:.2} G/s", sum_rates(variants.len()) / 1e9);
    for (index, variant) in variants.iter().enumerate() {
        print!("{} {:.1}  ", variant.name, 100.0 * sum_rates(index) / sum_rates(variants.len()));
    }
}
