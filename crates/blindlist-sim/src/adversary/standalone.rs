//! The adversaries as nodes for a real driver.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use blindlist_protocol::{NodeSecret, Trust};
use blindlist_runtime::{Node, Now, Random};
use blindlist_server::Frontend;

use super::{Attack, Interception, ProxiedFrontend};
use crate::observer::ObservedFrontend;

/// Returns `frontend` behind its operator's proxy, and the function that starts an attack.
pub fn intercept_frontend(
    frontend: Frontend,
    secret: &NodeSecret,
    trust: Trust,
    random: Box<dyn Random>,
    now: Now,
) -> (impl Node, impl Fn(Attack)) {
    let interception = Rc::<RefCell<Interception>>::default();
    let frontend = ObservedFrontend::new(frontend, secret.get_node(), Rc::default(), now);
    let proxy = ProxiedFrontend::new(frontend, secret, Arc::new(trust), Rc::clone(&interception), random);
    (proxy, move |attack| interception.borrow_mut().attacks = [Some(attack); 2])
}
