# Campaigns without a voter delayed the election of a region that had one

**Found by** the simulator's seed 94015376, with 3.3 s of lag.

**How it showed.** Two stores had a stalled worker. A third campaigned for all the regions that it shared with both, two at a time, and each campaign ran
to its timeout. The one region with a working majority waited 1.6 s for its turn.

**Cause.** A store rests if the other voters report no link to it. A stalled store still reports its links, although it grants no vote.

**Fix.** A replica does not campaign while its store can replicate to none of its peers. A link that returns changes the view, which starts the campaign.

**Test.** `voter_does_not_campaign_while_both_other_stores_are_stalled`.

## Campaigns that the only voter has refused

**Found by** the simulator's seed 96006329 at 70d16637, with a limit of one campaign and 3.02 s of lag after the region had become reachable.

**Cause.** One store was paused, and another had missed writes. Each refused pre-vote of that store counted toward its limit until its timeout, for 250 to 375 ms.

**Fix.** A campaign no longer counts once its only linked voter has refused it. That seed also had a cut from the members, and no longer replays.

**Test.** `refused_campaigns_do_not_delay_those_that_can_succeed`.
