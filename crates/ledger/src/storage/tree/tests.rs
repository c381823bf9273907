use proptest::{collection::vec, prelude::*};

use super::*;
use crate::parallelism::Pool;

fn changes(old: &[Node], new: &[Node]) -> Changes {
    let changed = (0..old.len().max(new.len())).filter(|at| old.get(*at) != new.get(*at));
    let leaves = changed.clone().filter_map(|at| new.get(at)).map(|node| [node[0]; 64]).collect();
    Changes { len: new.len(), slots: changed.map(|at| at as Slot).collect(), leaves }
}

fn hash(leaves: &mut [Leaf], nodes: &mut [Node]) {
    nodes.iter_mut().zip(leaves).for_each(|(node, leaf)| *node = [leaf[0]; 32]);
}

proptest! {
    /// Each step applies some blocks at once and undoes some. A block may change the length by
    /// several levels either way.
    #[test]
    fn it_grows_and_shrinks(
        steps in vec((vec((0..30_000usize, prop_oneof![Just(0), 0..15]), 0..4), 0..3usize), 0..8),
    ) {
        let (mut tree, pool) = (Tree::default(), Pool::new(3));
        let (mut history, mut mark) = (vec![Vec::<Node>::new()], 0);
        for (lens, undone) in steps {
            let mut blocks = Vec::new();
            for (len, shift) in lens {
                mark += 1;
                let old = &history[history.len() - 1];
                let mut new = old.clone();
                new.resize(len >> shift, [mark; 32]);
                new.iter_mut().skip(len % 7).step_by(61).for_each(|leaf| *leaf = [mark + 100; 32]);
                blocks.push(changes(old, &new));
                history.push(new);
            }
            let mut blocks: Vec<_> = blocks.iter_mut().collect();
            let roots = pool.run(3, |parallelism| tree.update(&mut blocks, hash, parallelism));
            let expected = history[history.len() - blocks.len()..].iter().cloned().map(merkle::root);
            assert!(expected.eq(roots));

            for _ in 0..undone.min(history.len() - 1) {
                tree.undo();
                history.pop();
                assert_eq!(tree.root(), merkle::root(history[history.len() - 1].clone()));
            }
        }
    }
}
