//! The entries that would block the whole of a popular site.

use std::collections::HashMap;

use blindlist_url::{CanonicalUrl, hash_expression};

use crate::Hash;

const BUILT_IN_HOSTS: &str = include_str!("popular_hosts.txt");
/// The subdomains under which any site serves its main pages.
const MAIN_SUBDOMAINS: &str = "www m";
/// Those of the built-in hosts. A list holds only hashes, so each subdomain must be named.
const BUILT_IN_SUBDOMAINS: &str = "www m mobile web app apps api login signin auth id account accounts secure my mail \
    support help static cdn maps news music store shop search pay en de es fr it ja pl pt ru zh en.m";

/// The expressions that cover a popular host: its own, those of its parent domains, and their usual subdomains.
pub struct PopularHosts(HashMap<Hash, Box<str>>);

/// The built-in hosts.
impl Default for PopularHosts {
    fn default() -> Self {
        let mut hosts = Self(HashMap::new());
        for host in BUILT_IN_HOSTS.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace) {
            hosts.add_host(
                &CanonicalUrl::parse(host.as_bytes()).expect("built-in hosts are valid"),
                BUILT_IN_SUBDOMAINS,
            );
        }
        hosts
    }
}

impl PopularHosts {
    /// Adds the host of `url`.
    pub fn add_site(&mut self, url: &CanonicalUrl) {
        self.add_host(url, MAIN_SUBDOMAINS);
    }

    fn add_host(&mut self, url: &CanonicalUrl, subdomains: &str) {
        let covers_host = |expression: &String| expression.split_once('/').is_some_and(|(_, path)| path.is_empty());
        for host in url.get_expressions().into_iter().filter(covers_host) {
            let expressions =
                subdomains.split_whitespace().map(|label| format!("{label}.{host}")).chain([host.clone()]);
            self.0.extend(expressions.map(|expression| (hash_expression(&expression), expression.into())));
        }
    }

    /// Returns the expression of `hash` if it covers a popular host.
    pub fn find_expression(&self, hash: &Hash) -> Option<&str> {
        self.0.get(hash).map(|expression| &**expression)
    }
}
