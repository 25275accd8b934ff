"""The suite's tests that Picket does not pass, and why. One that starts to pass fails the run."""

NO_RELAY = "not applicable: Picket takes gossip only from peers with a public channel"

NOT_PASSING = {
    "test_open_channel": "not applicable: it asks for a channel without anchors",
    "test_open_channel_announce_features": "the suite sends init twice, and Picket hangs up",
    "test_open_channel_opener_side_wrong_announcement_signatures": (
        "the suite wants an error, where BOLT 7 also allows a warning and a hang-up"
    ),
    "test_bad_announcement": "the suite wants a warning, which BOLT 7 only recommends",
    "test_gossip_forget_channel_after_12_blocks": NO_RELAY,
    "test_gossip_timestamp_filter": NO_RELAY,
    "test_query_channel_range": NO_RELAY,
}
