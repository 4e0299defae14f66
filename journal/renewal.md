# Renewing certificates with the authority's key offline

## The problem

Renewing 380 certificates took 1,520 commands a year, and one that was missed stopped its area. Something online must sign, yet a revocation must stay final,
and revoking a stolen replica must not lock out the areas that it served honestly.

## Who signs

Only the chosen design was built.

| option | why not, or why |
| --- | --- |
| Nobody: the log lists each identity's key | A restore from backup locks out every key made since, and two copies of an area can't check each other |
| Each key signs its successor | The chain grows without end, and nothing ever expires |
| One intermediate key, on every replica | One stolen disk means 380 new certificates by hand |
| A service of its own, such as step-ca | Another port, process and setting for every operator, and it knows nothing of the log's revocations |
| **Each replica's own key, by a second certificate from the authority** | Chosen. `admin sign` adds it to a replica's answer, so there is no new step |

## Revocation

A renewal keeps the serial number and date of issue of the authority's certificate. Both kinds of revocation then cover the whole line with no new rule, and `--keep` spares it.
The ledger used to forget a revocation once its certificate had ended, so the registry now gives each no end.

A thief with a replica's key can sign anything, with any date. So a renewal is handed over only once the log has its digest, and the log refuses one from a revoked replica.
After that revocation, only the recorded ones stand.
A model reviewer found that a thief could date a certificate ahead, out of reach of any revocation by date, and have that renewed. Replicas now refuse to.

## What is not renewed

Replicas and administrators. A key that could renew a replica could outlive its own revocation under another name, since clients can't read the log before they trust a replica.
The authorities that exist also forbid any intermediate, by their path length. rustls takes no limits from a root, so replicas accept a renewed client. OpenSSL does, so the Python client would refuse a renewed replica.

## Lines

At first a record was needed only once its signer was revoked, so that a lagging or restored replica refused no honest area. That let a retired replica's key make any client, and a copied key renew itself for ever.

A replica now catches up before it judges a renewal that it doesn't know, and logs each one's first use.

| against a copied key | why not, or why |
| --- | --- |
| One renewal for each certificate | A lost reply would end the line |
| A greatest age for a line | It brings back the manual renewals |
| Two successors for each of an area's certificates | A pair could double at each renewal |
| **Count the lines that are in use** | Chosen. A line with under a quarter of its life left has lost its holder, and makes room |

## A signer that old programs refuse

0.3.0 takes any certificate from any intermediate. A critical extension or a name constraint would be refused by our own TLS library too.
It does let a caller name the purpose that a whole chain must have, so signers have only one of our own.

## A lost renewal

A restore can lose a renewal whose signer has since been revoked.

| option | why not, or why |
| --- | --- |
| Take it in though its signer is revoked | A stolen replica's key could make any client for 30 days |
| Start the clients before repeating the revocations | Stolen keys work meanwhile, and a client that is down is still locked out |
| Go back to the earlier key when denied | One false denial, as from a rehearsal, would end the true line |
| Take it in for 30 days, unless its signer is revoked | Built, and replaced. A replica's key could make a client that outlasted its revocation |
| Show the earlier key, and renew again | Built, and replaced. That key may have ended, or be lost too, and a pair's second copy was refused a line |
| **Let the renewal carry its holder's endorsement** | Chosen. The client signs each new key with the one that the authority certified, which no replica has. Any TLS client can then show it, with no call of its own |

0.4.0 kept only an area's first key. Another client's oldest is then a renewal, which endorses if the log has it.
A lost renewal with no endorsement is tolerated while its signer is a member with a valid certificate, since that key could as well write the log. It is never recorded.

## Certificates that are dated ahead

Take two certificates from a copy of the authority's folder: one signed a minute before a revocation by a clock an hour fast, and one signed 59 minutes after it by a right clock. They can have the same bytes.
So either both stand or neither does.

| option | why not, or why |
| --- | --- |
| Refuse a certificate until its date | It works an hour later |
| Revoke those that the registry has seen early | Built, and kept for orders through the API. It misses an unused one |
| **Revoke both, and mark the true replacement** | Chosen. `revoke` notes its time in the folder, and later serial numbers carry it. Log entries and notices already have the serial number |

A rotation is routine, and two administrators may each have a folder. So `--keep` at first reached only a day ahead, which covers every certificate that is valid by then. But [one that wasn't yet valid worked later](bugs/rotation-or-sale-misses-certificate.md), so it now reaches as far as any revocation.
A certificate from a folder that missed a rotation is therefore denied, and its holder [goes back to the key that it replaced](bugs/backup-of-ca-locks-out.md). Unlike going back from a renewal, that throws no key away, so a false denial ends nothing.
