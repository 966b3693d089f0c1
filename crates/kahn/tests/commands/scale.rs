//! Far more workers than cores.

use crate::scene;

#[test]
fn a_thousand_workers_break_a_deadlock_and_none_is_given_up() {
    // Every worker has a stage. Their tokens are gathered, and must wait for a branch that starts late.
    let scene = scene(
        r#"name = "wide"
        capacity = 64
        ranges = { n = 1000 }
        channels = [
            { from = "numbers", to = "split" },
            { from = "split.0", to = "deal" },
            { from = "deal.{n}", to = "add{n}" },
            { from = "add{n}", to = "gather.{n}" },
            { from = "gather", to = "late" },
            { from = "late", to = "join.0" },
            { from = "split.1", to = "join.1" },
            { from = "join", to = "out" },
        ]
        [processes]
        numbers = { kind = "count", tokens = 3000 }
        split = { kind = "fork" }
        deal = { kind = "deal" }
        "add{n}" = { kind = "add", group = "{n}" }
        gather = { kind = "gather" }
        late = { kind = "slice", skip = 1000 }
        join = { kind = "zip" }
        out = { kind = "sink" }"#,
    );
    scene.expect(0, "reference network.toml right");
    scene.expect(0, "run network.toml --workers 1000 --threads 1 --memory 256MiB");
    scene.assert_right("wide");
    assert!(scene.events("wide", "grow").iter().any(|grow| grow["reason"] == "deadlock"));
    assert_eq!(scene.events("wide", "recovery"), [] as [serde_json::Value; 0]);
}
