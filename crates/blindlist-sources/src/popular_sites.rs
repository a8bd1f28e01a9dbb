//! The entries that would block the whole of a popular site.

use std::collections::HashMap;

use blindlist_url::{CanonicalUrl, hash_expression};

use crate::Hash;

const BUILT_IN_HOSTS: &str = include_str!("popular_hosts.txt");

/// The expressions that cover a popular host: its own, and those of its parent domains.
pub struct PopularHosts(HashMap<Hash, Box<str>>);

/// The built-in hosts, with and without `www.`.
impl Default for PopularHosts {
    fn default() -> Self {
        let mut hosts = Self(HashMap::new());
        for host in BUILT_IN_HOSTS.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace) {
            hosts.add_site(&CanonicalUrl::parse(format!("www.{host}").as_bytes()).expect("built-in hosts are valid"));
        }
        hosts
    }
}

impl PopularHosts {
    /// Adds the host of `url`.
    pub fn add_site(&mut self, url: &CanonicalUrl) {
        let covers_host = |expression: &String| expression.split_once('/').is_some_and(|(_, path)| path.is_empty());
        let expressions = url.get_expressions().into_iter().filter(covers_host);
        self.0.extend(expressions.map(|expression| (hash_expression(&expression), expression.into())));
    }

    /// Returns the expression of `hash` if it covers a popular host.
    pub fn find_expression(&self, hash: &Hash) -> Option<&str> {
        self.0.get(hash).map(|expression| &**expression)
    }
}
