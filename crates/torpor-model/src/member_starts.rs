//! Certification and start of a placement member under one witness set.
//!
//! The member and the store of its zone restart from any earlier disks. A request stays in the
//! network forever, so it can be lost, late or duplicated. The probe of a start has no side effect,
//! and is left out. The witnesses of other zones in a quorum answer in one step: they forget nothing,
//! so each would repeat an earlier answer then.
//!
//! An incarnation counts as having served once another member has logged one of its frames. Before
//! that it has had no effect, and a later incarnation may return to the disk that it replaced.

use stateright::{Model, Property};

use crate::Rules;
use crate::lineage::{Stamp, TrackedStamp};

const OWN_ZONE_STORE: usize = 0;
/// One store of a zone certifies, so a start needs all of them.
const STORES_BY_ZONE: [&[usize]; 3] = [&[OWN_ZONE_STORE], &[1, 2], &[3]];
const OTHER_MEMBERS: [usize; 2] = [4, 5];
const WITNESS_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    CertificationNeedsMember,
    CertificationNeedsTwoZones,
    CertificationIsSynced,
    /// A witness certifies no stamp that a registered lineage lacks.
    LateStampIsRefused,
    /// A witness registers no lineage that lacks the remembered stamp.
    OldLineageIsRefused,
    RegistrationIsSynced,
    StartNeedsAllOtherMembers,
    StartNeedsTwoZones,
    QuorumsIntersectInZone,
    OwnZoneCertifiesAfterContact,
    OwnZoneRegistersAfterContact,
    ContactNeedsNonce,
    ContactNeedsServingMember,
    OperatorAttestsOnlyCurrentDisk,
}

pub struct MemberStarts {
    pub rules: Rules<Rule>,
    pub max_restart_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Every state that the member's disk has had. The last is the current one.
    disks: Vec<Stamp>,
    restart_count: u8,
    is_serving: bool,
    is_registered_in_own_zone: bool,
    request: Option<TrackedStamp>,
    is_certified_in_own_zone: bool,
    is_certified: bool,
    remembered: [Stamp; WITNESS_COUNT],
    /// The member's answer to the nonce of `OWN_ZONE_STORE`, in the network.
    contact_answer: Option<Stamp>,
    has_contact: bool,
}

impl State {
    fn get_stamp(&self) -> Stamp {
        self.disks[self.disks.len() - 1]
    }

    fn sync_record(&mut self, disk: Stamp) {
        self.disks.push(disk.add_record(self.disks.len()));
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    SyncAndRequestCertification,
    CertifyInOwnZone,
    Certify {
        quorum: Vec<usize>,
    },
    RestartMember {
        disk: Stamp,
    },
    RegisterInOwnZone,
    /// An empty `quorum` is an operator's attestation.
    Serve {
        quorum: Vec<usize>,
    },
    /// Another member admits a vote or an acknowledgement, and logs its stamp with the effect.
    AdmitFrame {
        member: usize,
    },
    /// The first disk remembers least, so it permits all that a later one does.
    RestoreOwnZoneStore,
    AnswerNonce,
    ReceiveContact,
}

impl MemberStarts {
    fn list_certifying_quorums(&self) -> Vec<Vec<usize>> {
        let zones = STORES_BY_ZONE.map(list_single_witnesses);
        let quorums = self.combine_zones(&zones, Rule::CertificationNeedsTwoZones);
        if !self.rules.has_rule(Rule::CertificationNeedsMember) {
            return quorums;
        }
        combine_quorums(&quorums, &list_single_witnesses(&OTHER_MEMBERS))
    }

    fn list_start_quorums(&self) -> Vec<Vec<usize>> {
        let require_all = |witnesses: &[usize], rule| {
            if self.rules.has_rule(rule) {
                vec![witnesses.to_vec()]
            } else {
                list_single_witnesses(witnesses)
            }
        };
        let zones = STORES_BY_ZONE.map(|it| require_all(it, Rule::QuorumsIntersectInZone));
        let mut quorums = self.combine_zones(&zones, Rule::StartNeedsTwoZones);
        quorums.extend(require_all(&OTHER_MEMBERS, Rule::StartNeedsAllOtherMembers));
        quorums
    }

    /// `zones` has the quorums within each zone, and `rule` requires two zones.
    fn combine_zones(&self, zones: &[Vec<Vec<usize>>; 3], rule: Rule) -> Vec<Vec<usize>> {
        if !self.rules.has_rule(rule) {
            return zones.concat();
        }
        [(0, 1), (0, 2), (1, 2)]
            .map(|(first, second)| combine_quorums(&zones[first], &zones[second]))
            .concat()
    }

    /// Returns `None` if `witness` refuses. What it does not sync, a crash erases at once.
    fn certify_stamp(&self, state: &mut State, witness: usize) -> Option<()> {
        let mut remembered = state.remembered[witness];
        self.rules
            .check_rule(Rule::LateStampIsRefused, remembered.merge_stamp(state.request?.stamp))?;
        if self.rules.has_rule(Rule::CertificationIsSynced) {
            state.remembered[witness] = remembered;
        }
        Some(())
    }

    fn register_lineage(&self, state: &mut State, witness: usize) -> Option<()> {
        let lineage = state.get_stamp();
        self.rules.check_rule(
            Rule::OldLineageIsRefused,
            lineage.covers_stamp(state.remembered[witness]),
        )?;
        if self.rules.has_rule(Rule::RegistrationIsSynced) {
            state.remembered[witness] = lineage;
        }
        Some(())
    }
}

fn list_single_witnesses(witnesses: &[usize]) -> Vec<Vec<usize>> {
    witnesses.iter().map(|witness| vec![*witness]).collect()
}

fn combine_quorums(first: &[Vec<usize>], second: &[Vec<usize>]) -> Vec<Vec<usize>> {
    first
        .iter()
        .flat_map(|left| second.iter().map(move |right| [&left[..], right].concat()))
        .collect()
}

impl Model for MemberStarts {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disks = vec![Stamp::default()];
        vec![State { disks, is_serving: true, has_contact: true, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_own_zone_counted = |rule| state.has_contact || !self.rules.has_rule(rule);
        if state.request.is_some() {
            let quorums =
                if state.is_certified { Vec::new() } else { self.list_certifying_quorums() };
            actions.extend(quorums.into_iter().map(|quorum| Action::Certify { quorum }));
            if !state.is_certified && is_own_zone_counted(Rule::OwnZoneCertifiesAfterContact) {
                actions.push(Action::CertifyInOwnZone);
            }
        } else if state.is_serving {
            actions.push(Action::SyncAndRequestCertification);
        }
        if state.is_serving {
            actions.extend(OTHER_MEMBERS.map(|member| Action::AdmitFrame { member }));
        } else {
            actions.extend(
                self.list_start_quorums().into_iter().map(|quorum| Action::Serve { quorum }),
            );
            if is_own_zone_counted(Rule::OwnZoneRegistersAfterContact) {
                actions.push(Action::RegisterInOwnZone);
            }
            let is_current = state.disks.iter().all(|it| state.get_stamp().covers_stamp(*it));
            if is_current || !self.rules.has_rule(Rule::OperatorAttestsOnlyCurrentDisk) {
                actions.push(Action::Serve { quorum: Vec::new() });
            }
        }
        if state.restart_count < self.max_restart_count {
            actions.extend(state.disks.iter().map(|&disk| Action::RestartMember { disk }));
        }
        if state.is_serving || !self.rules.has_rule(Rule::ContactNeedsServingMember) {
            actions.push(Action::AnswerNonce);
        }
        actions.extend([Action::RestoreOwnZoneStore, Action::ReceiveContact]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, stamp) = (previous.clone(), previous.get_stamp());
        match action {
            Action::SyncAndRequestCertification => {
                state.sync_record(stamp);
                state.request = Some(TrackedStamp::new(state.get_stamp()));
            }
            Action::CertifyInOwnZone => {
                self.certify_stamp(&mut state, OWN_ZONE_STORE)?;
                state.is_certified_in_own_zone = true;
            }
            Action::Certify { quorum } => {
                for witness in quorum {
                    match witness {
                        OWN_ZONE_STORE => state.is_certified_in_own_zone.then_some(())?,
                        _ => self.certify_stamp(&mut state, witness)?,
                    }
                }
                (state.is_certified, state.is_certified_in_own_zone) = (true, false);
            }
            Action::RestartMember { disk } => {
                state.sync_record(disk);
                state.restart_count += 1;
                (state.is_serving, state.is_registered_in_own_zone) = (false, false);
            }
            Action::RegisterInOwnZone => {
                self.register_lineage(&mut state, OWN_ZONE_STORE)?;
                state.is_registered_in_own_zone = true;
            }
            Action::Serve { quorum } => {
                for witness in quorum {
                    match witness {
                        OWN_ZONE_STORE => state.is_registered_in_own_zone.then_some(())?,
                        _ => self.register_lineage(&mut state, witness)?,
                    }
                }
                (state.is_serving, state.is_registered_in_own_zone) = (true, false);
            }
            Action::AdmitFrame { member } => {
                state.remembered[member] =
                    stamp.covers_stamp(state.remembered[member]).then_some(stamp)?;
                state.request.as_mut()?.record_serving(stamp);
            }
            Action::RestoreOwnZoneStore => {
                (state.remembered[OWN_ZONE_STORE], state.has_contact) = (Stamp::default(), false);
                state.contact_answer.take_if(|_| self.rules.has_rule(Rule::ContactNeedsNonce));
            }
            Action::AnswerNonce => state.contact_answer = Some(stamp),
            Action::ReceiveContact => {
                let answer = state.contact_answer.take()?;
                state.has_contact |= state.remembered[OWN_ZONE_STORE].merge_stamp(answer);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_lost(state: &State) -> bool {
            state.request.is_some_and(|it| it.is_lost)
        }
        vec![
            Property::always("no certified stamp is lost", |_, state: &State| {
                !(state.is_certified && is_lost(state))
            }),
            Property::sometimes("an old disk serves", |_, state| is_lost(state)),
            Property::sometimes("a stamp is certified during a start", |_, state: &State| {
                state.is_certified && !state.is_serving
            }),
        ]
    }
}
