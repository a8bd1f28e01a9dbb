//! Keys and a configuration for unit tests.

use std::sync::LazyLock;

use blindlist_protocol::{Deployment, DeploymentSpec, Profile};
use blindlist_runtime::SeededRandom;

pub(crate) static DEPLOYMENT: LazyLock<Deployment> = LazyLock::new(|| {
    let spec = DeploymentSpec::with_load(Profile::Small, 1000, 200, 1, 32).unwrap();
    let mut ports = 1000..;
    let allocate_address = |_, _| ([127, 0, 0, 1], ports.next().unwrap()).into();
    Deployment::generate(&spec, u64::MAX, &mut SeededRandom::new(0), allocate_address).unwrap()
});
