//! Renews a caller's certificate.

use ledger::{Command, Renewed};
use protocol::calls::{Certified, Renew};
use protocol::{Error, pki};

use super::Visit;

impl Visit<'_> {
    /// The certificate is handed over only once the log has it, which puts it before any revocation.
    pub async fn renew(self, Renew { request }: Renew) -> Result<Certified, Error> {
        self.screen().await?;
        let keys = self.service.keys.clone().ok_or_else(Error::unknown_call)?;
        let unsure = || Error::Unavailable("no other replica confirms this one's clock".into());
        let (now, caller) = (
            self.replica.clock.confirmed().ok_or_else(unsure)?,
            self.caller.clone(),
        );
        let sign = tokio::task::spawn_blocking(move || pki::renew(&keys, &caller, &request, now));
        let signed = sign.await.map_err(Error::invalid)?;
        let (certificates, holder) = signed.map_err(|it| Error::Invalid(format!("{it:#}")))?;
        let renewal = holder.renewal.expect("a replica signed it");
        let renewed = Renewed {
            identity: holder.identity.to_string(),
            serial: holder.serial,
            digest: renewal.digest,
            expires: holder.expires,
            signer: renewal.signer.certificate(),
        };
        self.commit(renewed, Command::Renew).await?;
        Ok(Certified { certificates })
    }
}
