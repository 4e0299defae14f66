//! Bugs that a test build can switch on, to show that the checks catch them.
//!
//! Without the `enabled` feature, [`Bug::is_planted`] is the constant `false`, and the compiler
//! removes each bug.

/// A deliberate mistake, with the promise that it breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// 1: a replica acknowledges a payload that it hasn't synced.
    PayloadAcknowledgedBeforeSync,
    /// 1: a replica acknowledges log entries that it hasn't synced.
    EntryAcknowledgedBeforeSync,
    /// 1: history counts as moved once a store has taken it.
    MoveNotReadBack,
    /// 2: a schedule's setpoints are not checked against the sets.
    SetsUnchecked,
    /// 1: a piece of a schedule counts as stored once its own replica has it.
    PieceOnOneDisk,
    /// 4: history names a schedule's head, but not its pieces.
    PiecesUnnamed,
    /// 3: a withdrawal leaves the summary current.
    WithdrawalIgnored,
    /// 4: a second, different schedule for a cycle is acknowledged.
    ScheduleChanged,
    /// 5: an area's restart clears the results that it owes.
    ResultForgotten,
    /// 6: a summary's ties are not compared with the registry's.
    TiesUnchecked,
    /// 7: a starting replica trusts its own disk.
    VoteAfterWipe,
    /// 7: a starting replica joins once it has the log.
    VoteBeforePayloads,
    /// 8: a schedule may rest on any version of the inputs.
    OldInputsUsed,
    /// 9: a copy works though it lacks a document that the registry has noted.
    NoteUnheeded,
    /// 9: the active copy notes only what it has itself.
    NoteFalls,
    /// 10: a document gets 200 before the registry has noted it.
    AnsweredBeforeNote,
    /// 10: a document gets 200 before the standby has synced it.
    AnsweredOnOneDisk,
    /// 10: a copy claims an area that has moved to other machines.
    UnnamedCopyClaims,
    /// 10: a machine becomes an area's standby before it has the documents.
    NamedBeforeFilled,
    /// 10: a copy is removed though the named ones may lack what it holds.
    LeavesUnasked,
    /// 10: a standby says that it lacks nothing of the manifest.
    ManifestUnread,
}

#[cfg(feature = "enabled")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Chooses the bug that code on this thread has from now on.
#[cfg(feature = "enabled")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

impl Bug {
    /// Whether code on this thread should make this mistake.
    #[inline]
    pub fn is_planted(self) -> bool {
        #[cfg(feature = "enabled")]
        return PLANTED.get() == Some(self);
        #[cfg(not(feature = "enabled"))]
        false
    }
}
