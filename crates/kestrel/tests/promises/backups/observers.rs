//! Observers have no say in which history stands.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn observers_do_not_raise_the_majority_that_a_second_restore_needs() {
    let mut site = Site::with_observers(3).await;
    site.back_up_running(1, "backup").await;
    site.shelve(&[1, 2, 3, 4, 5, 6, 7, 8], "old");
    // Once the file has dropped a replica, it cannot tell whether 6 and 7 have replaced a voter.
    let mut config = site.venue.cluster.config().clone();
    config.replicas.pop();
    config.save().unwrap();
    run(&["init", text(config.path().parent().unwrap())]).await.unwrap();
    site.venue.cluster.reload().unwrap();
    assert_eq!(site.venue.cluster.config().successors(), [6, 7].map(NodeId));
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;

    site.shelve(&[1, 2, 3], "first");
    site.restore_without(&[1, 2, 3], ("backup", &[]), Some("4,5")).await;
    site.assert_abandoned(&[4, 5]).await;
    site.serving(&[1, 2, 3]).await;
    site.trade(&[2]).await;
    assert_eq!(site.sizes_after(0).await, [2]);
}
