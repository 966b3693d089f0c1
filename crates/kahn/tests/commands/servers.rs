//! A cluster on real etcd and S3 servers, which `.ci/services` starts.

use std::env;

use crate::{RUN, UNEVEN, scene};

#[test]
fn a_job_runs_on_etcd_and_s3() {
    let (Ok(etcd), Ok(bucket)) = (env::var("KAHN_TEST_ETCD"), env::var("KAHN_TEST_S3")) else {
        return eprintln!("skipped: KAHN_TEST_ETCD and KAHN_TEST_S3 are not set");
    };
    let scene = scene(UNEVEN);
    let store = format!("--store {bucket}/commands{}", scene.path("").file_name().unwrap().display());
    scene.expect(2, &format!("submit network.toml {store}")).complains_of(&["kahn init"]);
    scene.expect(0, &format!("init --etcd {etcd} {store}"));
    scene.expect(0, &format!("{RUN} {store}"));
    scene.expect(0, "reference network.toml right");
    assert!(scene.expect(0, &format!("cat uneven out {store}")).out == scene.files("right")["out.bin"]);
    scene.expect(0, &format!("rm uneven {store}"));
}
