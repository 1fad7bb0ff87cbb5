//! A map with a bound on its weight. When it is full, the oldest entries go.

use std::collections::{BTreeMap, VecDeque};

pub struct Recent<K, V> {
    values: BTreeMap<K, V>,
    order: VecDeque<(K, usize)>,
    weight: usize,
    most: usize,
}

impl<K: Ord + Clone, V> Recent<K, V> {
    pub fn new(most: usize) -> Self {
        Self { values: BTreeMap::new(), order: VecDeque::new(), weight: 0, most }
    }

    /// A key that is already there gets the new value, and keeps its age and weight.
    pub fn insert(&mut self, key: K, value: V, weight: usize) {
        if self.values.insert(key.clone(), value).is_none() {
            self.order.push_back((key, weight));
            self.weight += weight;
        }
        while self.weight > self.most
            && let Some((oldest, weight)) = self.order.pop_front()
        {
            self.values.remove(&oldest);
            self.weight -= weight;
        }
    }

    pub fn remove(&mut self, key: &K) {
        if self.values.remove(key).is_some() {
            let place = self.order.iter().position(|(one, _)| one == key);
            self.weight -= place.and_then(|at| self.order.remove(at)).map_or(0, |(_, it)| it);
        }
    }

    pub fn retain(&mut self, keeps: impl Fn(&K) -> bool) {
        let gone = Vec::from_iter(self.values.keys().filter(|key| !keeps(key)).cloned());
        gone.iter().for_each(|key| self.remove(key));
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.values.contains_key(key)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_oldest_go_first() {
        let mut recent = super::Recent::new(10);
        (0..4).for_each(|key| recent.insert(key, (), 3));
        assert_eq!([0, 1, 3].map(|key| recent.contains(&key)), [false, true, true]);
        recent.remove(&2);
        recent.insert(4, (), 3);
        assert_eq!([1, 2, 4].map(|key| recent.contains(&key)), [true, false, true]);
    }
}
