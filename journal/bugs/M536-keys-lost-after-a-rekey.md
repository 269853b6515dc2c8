# M536. After `rekey --card`, no branch of that agency's passed `baton check`

**State:** fixed

**How it showed.** `baton branch` advised `--keys-lost`, and then ignored it. No release had it.

**Cause.** Since [T14](T14-branch-vouches.md), that counts only if the agency has got new keys, and only a `--card` of the branch itself was looked at.

**Fix.** It also counts if an amendment has replaced the agency's key with the one that it enrolled here, and `--parent` gives the parent's id.

**The first fix went too far.** It asked for no id. A card is public, so whoever forges a parent can amend it to give our name our key. With a `--keys-lost` that was copied from another agency's command, the branch then passed `baton check`.
Nothing in the folder tells that from a rescue. The agency's own `--card` would not do as its word, since it replaces the agency's servers too, and so gives the branch another id. No release had this.

**Tests.** `a_key_and_a_quota_are_changed_and_an_agency_joins_with_no_server`.
