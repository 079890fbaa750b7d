//! `marrowgate key`, as a user runs it.

use crate::program::{Ran, command};

#[test]
fn a_second_key_new_fails_and_leaves_the_first_key() {
    let dir = tempfile::tempdir().unwrap();
    let key = |action| Ran::of(&mut command(dir.path(), &format!("key {action} key.json --json")));
    let made = key("new");
    assert!(made.json()["address"].as_str().unwrap().starts_with("mg1"));

    let again = key("new");
    assert!(!again.succeeded);
    assert_eq!(
        again.json(),
        serde_json::json!({ "error": again.err.trim_end().strip_prefix("error: ") })
    );
    assert!(again.err.contains("never overwritten"));
    assert_eq!(key("show").out, made.out);
}
