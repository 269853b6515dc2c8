# A draft does what was shown, or nothing

**The problem.** Clauses name seats, and people sign for servers. A takeover or a claim between the signatures and the enactment changed whom a draft retired ([M3110](bugs/M3110-a-draft-retired-an-unshown-server.md)).
Open promises were left out of drafting and wording ([M3111](bugs/M3111-two-admissions-retired-a-server.md)).

**The rule** is in `protocol/src/amendment/succession.rs`. The draft is applied to the epoch that it was made for and to the newest, each with all promises kept. It is void if it now retires another server, or takes a seat from another agency.
Servers of an agency that it expels do not count. The council asks this when it takes a bill, so stored amendments make the epochs that they always made.

Only the chosen design was built. The others were thought through.

| option | why not |
| --- | --- |
| Refuse a draft if a seat has passed to another agency. | Signatures against a dead server would still retire its healthy standby. |
| Void a draft once any seat that it names has changed hands. | An agency could void its own expulsion with each of its standbys, and a takeover would void every `move` from a dead server. |
| Put the check in `Edition::amended`. | Stored histories that hold such a change would no longer open, unless it were gated, and every reader would pay for it. |
| Name servers in the clauses. | An expulsion must follow its agency's takeovers, so it would need seats anyway. |
| Compare with the first epoch that takes the draft. | That was the first plan. A relocation's second step would miss a takeover from before its first. So the earlier steps are applied again to the epoch that was named. |

**A change that has been made already** is enacted as the clause `Seated`, from which the signed `Reseat` can be rebuilt. To skip a `Reseat` in place would have left every reader of that clause waiting for a newcomer that is none.
An expulsion uses this to name the seats that its agency was only promised ([M3114](bugs/M3114-a-takeover-voided-a-relocation.md)).

The model is the seeded test in `amend/src/stories.rs`, which runs the real drafting, review and epochs: 60 seeds of 20 drafts, with up to two takeovers before each step. Without the check it fails at its first seed.

**An expulsion passes a seat on** if the server that it was meant for has since been retired, or is being replaced ([M3732](bugs/M3732-an-expulsion-undid-a-replacement.md), [M3733](bugs/M3733-a-claim-voided-its-own-expulsion.md)).
The clauses that do so follow its `Seated`, and every reader derives them again. A retired server's seat goes to a colleague if one can sit there, and otherwise to the least loaded server that can. Nobody loses a seat by it but the expelled agency.
The tester proposed to settle both when drafting, with a `Promise` after the `Reseat` and a server that stays seated. But no server is right in every order of the claims: if the successor claims first, the old server is retired and the `Promise` is void.

**Left.** A claim by a third agency can void an expulsion that names the same seat. The agencies then sign again. An agency that claims its seats becomes a voter, so its expulsion may need one more signature.

My first rule took any colleague of a retired server for its standby, and an existing test caught that. The retired server must have been the seat's last holder.

**A promise that changed.** Promise 303 said "a takeover voids no draft", and the manual "If any reconfiguration but a takeover is enacted first, ... propose again". A takeover now voids a draft that would do what its signers were not shown, since to enact it would retire a healthy server.
The first new words were "voids only a proposal that would then displace a server not shown". They were untrue, since a draft that gives a seat to a server that has been replaced since is void too, as it always was. The manual now says "could then not be done as shown".
