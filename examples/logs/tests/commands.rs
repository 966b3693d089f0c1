//! The example as a user runs it.

use std::fs;
use std::process::Command;

#[test]
fn a_new_job_replaces_the_file_and_a_reference_run_leaves_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let logs = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_logs"));
        command.args(words.split(' ')).current_dir(&directory).env_remove("KAHN_STORE");
        assert!(command.status().unwrap().success());
    };
    fs::write(path("network.toml"), include_str!("../network.toml")).unwrap();
    for log in ["GET /first 500 12\nGET /second 500 12\n", "GET / 500 1\n"] {
        fs::write(path("server.log"), log).unwrap();
        logs("run network.toml --workers 1 --threads 1");
        assert_eq!(fs::read_to_string(path("errors.log")).unwrap(), log);
        logs("rm logs");
    }
    fs::write(path("server.log"), "GET /other 500 1\n").unwrap();
    logs("reference network.toml right");
    assert_eq!(fs::read_to_string(path("right/report.bin")).unwrap(), "GET /other 500 1\n");
    assert_eq!(fs::read_to_string(path("errors.log")).unwrap(), "GET / 500 1\n");
}
