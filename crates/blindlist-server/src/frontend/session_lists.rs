//! Disjoint lists of session indices, with insertion and removal in constant time.

#[derive(Clone, Copy)]
struct ListLocation {
    list_index: u32,
    position: u32,
}

pub(super) struct SessionLists {
    lists: Vec<Vec<u32>>,
    /// By session index.
    locations: Vec<Option<ListLocation>>,
}

impl SessionLists {
    pub fn new(list_count: usize) -> Self {
        Self { lists: vec![Vec::new(); list_count], locations: Vec::new() }
    }

    pub fn get_list(&self, list_index: usize) -> &[u32] {
        &self.lists[list_index]
    }

    /// Returns the index of the list that holds `session_index`.
    pub fn find_list(&self, session_index: u32) -> Option<usize> {
        self.locations.get(session_index as usize)?.map(|location| location.list_index as usize)
    }

    /// Puts `session_index` into the list `list_index`, and removes it from any other.
    pub fn move_session(&mut self, session_index: u32, list_index: usize) {
        if self.find_list(session_index) == Some(list_index) {
            return;
        }
        self.remove_session(session_index);
        self.locations.resize(self.locations.len().max(session_index as usize + 1), None);
        self.locations[session_index as usize] =
            Some(ListLocation { list_index: list_index as u32, position: self.lists[list_index].len() as u32 });
        self.lists[list_index].push(session_index);
    }

    /// The last session of the list takes the position of the removed one.
    pub fn remove_session(&mut self, session_index: u32) {
        let Some(location) = self.locations.get_mut(session_index as usize).and_then(Option::take) else { return };
        let (list, position) = (&mut self.lists[location.list_index as usize], location.position as usize);
        list.swap_remove(position);
        if let Some(&moved_index) = list.get(position) {
            self.locations[moved_index as usize] = Some(location);
        }
    }
}
