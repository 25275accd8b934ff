//! Which thread each peer lives on.

/// The thread of each of `loads`. The busiest peer goes first, each to the least loaded thread, so
/// a peer that can fill a thread has one to itself.
pub(crate) fn place(loads: &[f64], threads: usize) -> Vec<usize> {
    let mut busiest_first: Vec<usize> = (0..loads.len()).collect();
    busiest_first.sort_by(|a, b| loads[*b].total_cmp(&loads[*a]));
    let (mut homes, mut sums) = (vec![0; loads.len()], vec![0.0_f64; threads]);
    for peer in busiest_first {
        let idlest = (0..threads).min_by(|a, b| sums[*a].total_cmp(&sums[*b]));
        homes[peer] = idlest.expect("there is a thread");
        sums[homes[peer]] += loads[peer];
    }
    homes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_peers_take_turns_and_a_busy_one_is_left_alone() {
        assert_eq!(place(&[1.0; 5], 3), [0, 1, 2, 0, 1]);
        assert_eq!(place(&[1.0, 1.0, 9.0, 1.0, 1.0], 3), [1, 2, 0, 1, 2]);
    }
}
