//! The receiving end of a lane, for a node that pulls one object at a time.

use blindlist_link::{Download, FrameWriter, UnverifiedObject};

use super::ObjectName;
use crate::encode;

/// The download of the object that its owner currently needs most.
#[derive(Default)]
pub struct Fetcher(Option<Box<(ObjectName, Download)>>);

impl Fetcher {
    /// Selects the object and its largest acceptable size. Progress is kept if the name stays the same.
    pub fn set_target(&mut self, target: Option<(ObjectName, usize)>) {
        match (&mut self.0, target) {
            (Some(current), Some((name, max_size))) if current.0 == name => current.1.set_max_size(max_size),
            _ => self.0 = target.map(|(name, max_size)| Box::new((name, Download::new(encode(&name), max_size)))),
        }
    }

    /// Returns the name of the selected object.
    pub fn get_name(&self) -> Option<ObjectName> {
        self.0.as_ref().map(|target| target.0)
    }

    /// Returns the bytes of the selected object that have not arrived.
    pub fn get_missing_size(&self) -> u64 {
        self.0.as_ref().map_or(0, |target| target.1.get_missing_size())
    }

    /// Asks the link `source_index`, whose lane carries `lane_bytes` per tick, for missing chunks.
    pub fn write_request(&mut self, writer: &mut FrameWriter<'_>, source_index: usize, lane_bytes: usize) {
        if let Some(target) = &mut self.0 {
            target.1.write_request(writer, source_index, lane_bytes);
        }
    }

    /// Stores the body of a chunk frame.
    pub fn handle_chunk(&mut self, source_index: usize, body: &[u8]) {
        if let Some(target) = &mut self.0 {
            target.1.handle_chunk(source_index, body);
        }
    }

    /// Returns whether all chunks of the selected object have arrived.
    pub fn is_complete(&self) -> bool {
        self.0.as_ref().is_some_and(|target| target.1.is_complete())
    }

    /// Returns the object once all chunks have arrived.
    pub fn take_complete(&mut self) -> Option<(ObjectName, UnverifiedObject)> {
        let target = self.0.as_mut()?;
        Some((target.0, target.1.take_complete()?))
    }

    /// Passes a complete, small object to `accept`. The download ends if that returns a value, and otherwise starts again.
    pub fn accept_complete<T>(&mut self, accept: impl FnOnce(ObjectName, &[u8]) -> Option<T>) -> Option<T> {
        let (name, object) = self.take_complete()?;
        let accepted = object.verify().ok().and_then(|bytes| accept(name, &bytes));
        match accepted {
            Some(_) => self.set_target(None),
            None => self.restart(),
        }
        accepted
    }

    /// Downloads the object again after it failed a check.
    pub fn restart(&mut self) {
        if let Some(target) = &mut self.0 {
            target.1.restart();
        }
    }
}

#[cfg(test)]
mod tests {
    use blindlist_link::{LaneSender, Object, PlaintextTick, Shape};

    use super::*;

    #[test]
    fn new_size_limit_applies_to_the_selected_object() {
        let (name, object) = (ObjectName::FilterUpdate(2), Object::new(std::sync::Arc::new([7; 500])));
        let (mut fetcher, mut sender) = (Fetcher::default(), LaneSender::new());
        let shape = Shape { datagram_size: 1200, datagram_count: 1 };
        for (max_size, expected) in [(499, false), (500, true)] {
            fetcher.set_target(Some((name, max_size)));
            for _ in 0..50 {
                let request = PlaintextTick::new(shape, |writer| fetcher.write_request(writer, 0, 1000));
                request.iter_datagrams().flatten().for_each(|(_, body)| sender.handle_request(body));
                let response =
                    PlaintextTick::new(shape, |writer| sender.write_chunks(writer, |_| Some(object.clone())));
                response.iter_datagrams().flatten().for_each(|(_, body)| fetcher.handle_chunk(0, body));
            }
            assert_eq!(fetcher.is_complete(), expected, "max_size={max_size}");
        }
    }
}
