# M33. An agency signed for a server in its name whose key another had

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** `baton amend sign` showed the new server's key, and signed. An agency that slipped its own key into another's draft got a second seat in a group.

**Cause.** Nothing compared the key with the signer's folder.

**Fix.** It refuses, unless the key is where `baton amend draft` puts it or the signer adds `--key-elsewhere`.

**Cost.** An agency that signs on another machine than it drafts on needs that option.

**Tests.** `an_agency_does_not_sign_for_a_server_in_its_name_whose_key_it_lacks`.

**Attacked.** By reading only: every server that the amendment adds in the signer's name is checked, before anything is written.
