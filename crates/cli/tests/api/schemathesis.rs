//! Holds the live HTTP API to its own OpenAPI document.

use std::{env, process::Command};

use kestrel_types::{MemberId, ReplicaId};
use serde_json::json;

use crate::{caller::*, launch};

#[tokio::test]
#[ignore = "needs Schemathesis: .ci/run installs it, and names it in $SCHEMATHESIS"]
async fn no_input_gets_a_5xx_or_an_answer_that_departs_from_the_document() {
    // One replica, so that no election on a busy machine can give an honest 503.
    let cluster = launch(1).await;
    let [one, two] = [1, 2].map(|member| Caller::new(&cluster, 0, member));
    let hold = json!({ "id": "1", "transfer": transfer(10, 20, 1), "lifetime_ms": "9000000" });
    one.pay(1, 10, 20, 5).await;
    one.operate(2, json!({ "hold": hold })).await;
    one.operate(
        3,
        json!({ "linked": { "transfers": [transfer(10, 20, 1), transfer(10, 30, 1)] } }),
    )
    .await;
    two.pay(1, 20, 10, 5).await;

    let url = format!("https://{}/openapi.json", cluster.addresses(ReplicaId(0)).clients);
    for member in [MemberId(1), MemberId::OPERATOR] {
        let key = cluster.key(member).unwrap().reveal();
        let status = Command::new(env::var_os("SCHEMATHESIS").expect("$SCHEMATHESIS is not set"))
            .current_dir(cluster.dir())
            .env(
                "SCHEMATHESIS_HOOKS",
                concat!(env!("CARGO_MANIFEST_DIR"), "/tests/api/schemathesis_hooks.py"),
            )
            .args([
                "--config-file",
                concat!(env!("CARGO_MANIFEST_DIR"), "/tests/api/schemathesis.toml"),
            ])
            .args(["run", &url, "--checks", "all", "--tls-verify", "authority/ca.pem"])
            .args(["--header", &format!("Authorization: Bearer {key}")])
            .status();
        assert!(status.unwrap().success(), "as member {member}");
    }
    assert_eq!(cluster.crashes(), [""; 0]);
}
