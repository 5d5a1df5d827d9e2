# Two of four members confirmed an old disk

**Found by** a model's independent test of the fixes for old disks, by reading. Three scenarios of the witnesses reproduce it.

**Symptom.** During a member's replacement, four are listed. A store reports to two, and later starts from an old disk on the answers of
the other two. A member on an old disk starts on the answers of one zone that was cut off, since that zone has two members.

**Cause.** Any two members counted as a majority.

**Fix.** A successor counts only once its predecessor has left the list. It gets every report meanwhile. Only a successor, which has
acknowledged nothing, starts with the stores of one zone.

Three of four was the other option. A store could then not restart while a successor and one member are down, although the
placement service runs.

**Cost.** None while the placement service runs, which needs a majority of the earlier three until the replacement ends.

**Tests.** `two_of_four_members_do_not_confirm_a_store`, `report_to_a_member_and_its_successor_is_not_enough` and
`zone_with_two_members_does_not_confirm_a_member`.
