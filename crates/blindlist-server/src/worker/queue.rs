//! The order in which waiting queries join the scan.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use blindlist_runtime::Time;

/// Returns for each of `queries`, as (deadline, priority) in ascending order of deadlines, whether to serve it.
///
/// `count_completions` gives the queries that the scan can complete by a time. If that suffices for all, none is left
/// out, and serving them in order meets every deadline. Otherwise the result is the feasible set with the highest
/// priorities. A client gives both operators the same priority, so two overloaded operators drop the same slots.
pub(super) fn select_queries(
    queries: impl Iterator<Item = (Time, u8)> + Clone,
    count_completions: impl Fn(Time) -> usize,
) -> Vec<bool> {
    let mut is_selected: Vec<bool> =
        queries.clone().enumerate().map(|(index, (deadline, _))| index < count_completions(deadline)).collect();
    if !is_selected.contains(&false) {
        return is_selected;
    }
    let mut selected = BinaryHeap::new();
    for (index, (deadline, priority)) in queries.enumerate() {
        selected.push((Reverse(priority), index));
        if selected.len() > count_completions(deadline) {
            selected.pop();
        }
    }
    is_selected.fill(false);
    selected.into_iter().for_each(|(_, index)| is_selected[index] = true);
    is_selected
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::{Random, SeededRandom};

    use super::*;

    #[test]
    fn selection_meets_its_deadlines_and_has_the_highest_priorities_of_all_subsets_that_do() {
        let mut random = SeededRandom::new(1);
        let count_completions = |deadline: Time| deadline.0 as usize / 2;
        for _ in 0..500 {
            let query_count = random.next_below(9) as usize;
            let mut queries =
                Vec::from_iter((0..query_count).map(|_| (Time(random.next_below(14)), random.next_below(5) as u8)));
            queries.sort_by_key(|&(deadline, _)| deadline);
            let evaluate_subset = |mask: usize| {
                let subset = (0..query_count).filter(|index| mask >> index & 1 == 1).map(|index| queries[index]);
                let is_feasible = subset.clone().enumerate().all(|(index, query)| index < count_completions(query.0));
                is_feasible.then(|| subset.map(|(_, priority)| 1 + u32::from(priority)).sum::<u32>())
            };
            let is_selected = select_queries(queries.iter().copied(), count_completions);
            let mask = (0..query_count).map(|index| usize::from(is_selected[index]) << index).sum();
            assert_eq!(evaluate_subset(mask), (0..1 << query_count).filter_map(evaluate_subset).max(), "{queries:?}");
        }
    }
}
