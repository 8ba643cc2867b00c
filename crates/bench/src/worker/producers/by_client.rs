//! Groups the records that are due by their clients: a counting sort, whose time does not follow the number of clients.

pub(super) struct ByClient<T> {
    pushed: Vec<(u32, T)>,
    /// For each client, how many it has.
    counts: Vec<u32>,
    /// The clients that have any.
    clients: Vec<u32>,
    grouped: Vec<T>,
}

impl<T: Copy> ByClient<T> {
    pub fn new(clients: usize) -> Self {
        Self { pushed: Vec::new(), counts: vec![0; clients], clients: Vec::new(), grouped: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, client: u32, item: T) {
        let count = &mut self.counts[client as usize];
        if *count == 0 {
            self.clients.push(client);
        }
        *count += 1;
        self.pushed.push((client, item));
    }

    /// Shows `take` each client's items, in the order in which they were pushed.
    pub fn drain(&mut self, mut take: impl FnMut(u32, &[T])) {
        let Some(&(_, any)) = self.pushed.first() else { return };
        self.grouped.resize(self.grouped.len().max(self.pushed.len()), any);
        // Each count becomes the place of its client's next item.
        let (places, mut start) = (&mut self.counts, 0);
        self.clients
            .iter()
            .for_each(|client| start += std::mem::replace(&mut places[*client as usize], start));
        for (client, item) in self.pushed.drain(..) {
            self.grouped[places[client as usize] as usize] = item;
            places[client as usize] += 1;
        }
        let mut start = 0;
        for client in self.clients.drain(..) {
            let end = std::mem::take(&mut places[client as usize]) as usize;
            take(client, &self.grouped[std::mem::replace(&mut start, end)..end]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_client_gets_its_items_once_and_in_order() {
        let (mut due, mut taken) = (ByClient::new(9), Vec::new());
        for clients in [&[8, 2, 8, 0, 2, 8][..], &[], &[2]] {
            (0..).zip(clients).for_each(|(item, client)| due.push(*client, item));
            due.drain(|client, items| taken.push((client, items.to_vec())));
        }
        assert_eq!(taken, [(8, vec![0, 2, 5]), (2, vec![1, 4]), (0, vec![3]), (2, vec![0])]);
    }
}
