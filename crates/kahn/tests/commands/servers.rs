//! A cluster on real etcd and S3 servers, which `.ci/services` starts.

use std::env;

use crate::gate::{Gate, Treatment};
use crate::scene::Scene;
use crate::{RUN, UNEVEN, scene};

/// A scene whose store is a new prefix in the bucket, and etcd's addresses.
pub fn on_servers(network: &str) -> Option<(Scene, String)> {
    let (Ok(etcd), Ok(bucket)) = (env::var("KAHN_TEST_ETCD"), env::var("KAHN_TEST_S3")) else {
        eprintln!("skipped: KAHN_TEST_ETCD and KAHN_TEST_S3 are not set");
        return None;
    };
    let mut scene = scene(network);
    scene.set_variable("KAHN_STORE", format!("{bucket}/commands{}", scene.path("").file_name()?.display()));
    Some((scene, etcd))
}

#[test]
fn a_job_runs_on_etcd_and_s3() {
    let Some((scene, etcd)) = on_servers(UNEVEN) else { return };
    scene.expect(2, "submit network.toml").complains_of(&["kahn init"]);
    scene.expect(0, &format!("init --etcd {etcd}"));
    scene.expect(0, RUN);
    scene.expect(0, "reference network.toml right");
    assert!(scene.expect(0, "cat uneven out").out == scene.files("right")["out.bin"]);
    scene.expect(0, "rm uneven");
}

#[test]
fn a_job_is_removed_in_one_request_or_else_object_by_object() {
    let refuse = Treatment::Refuse(403, "AccessDenied");
    for refused in ["/output/", "x-minio-force-delete"] {
        let Some((mut scene, etcd)) = on_servers(UNEVEN) else { return };
        let gate = Gate::before(&mut scene);
        scene.expect(0, &format!("init --etcd {etcd}"));
        scene.expect(0, RUN);
        gate.set(Some(("DELETE", refused, refuse)));
        scene.expect(0, "rm uneven");

        let runtime = tokio::runtime::Runtime::new().unwrap();
        let store = runtime.block_on(kahn_store::Store::open(scene.variable("KAHN_STORE"))).unwrap();
        assert_eq!(runtime.block_on(store.list("jobs")).unwrap(), [""; 0]);
    }
}
