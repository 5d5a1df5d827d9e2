# `ok-to-stop` ignored a broken link

A model's independent test of the operator's tools found it. The two followers could not reach each other, the command approved the leader's stop, and the region went down.

The check judged each store alone, by reports up to 2.5 s old. It now uses the [audit](removal-misses-lagging-voter.md), in which each remaining voter shows
that the other has answered a check sent after the request's timestamp. A list of links in the regular reports would have missed a link that broke,
or a store that froze, in the last second.

An approval takes at least 0.2 s, and a refusal for missing evidence 2 s. Test: `stop_is_refused_at_once_after_a_fault_of_the_other_voters`.
