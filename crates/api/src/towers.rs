//! Enrolling and removing towers.

use std::sync::Arc;

use anyhow::{Result, ensure};
use picket_config::tower::{Enrolment, ensure_apart, hosts_certificate};
use picket_format::{ClusterLevel, Level};
use tonic::Status;

use crate::input::parse_address;
use crate::instance::Instance;
use crate::proto::picket::{EnrolledTower, TowerList};
use crate::shared::Choices;

/// The active looks at every channel for each.
const MAX_TOWERS: usize = 8;
const MAX_CERTIFICATE_BYTES: usize = 2_000;

pub fn list(instance: &Instance, choices: &Choices) -> Result<TowerList, Status> {
    let level = ClusterLevel::from(instance.level()).require(Level::FOUR, "a tower");
    level.map_err(|refusal| Status::failed_precondition(refusal.to_string()))?;
    let hosts_certificate = hosts_certificate(&instance.config);
    Ok(TowerList {
        towers: choices.towers.iter().map(EnrolledTower::from).collect(),
        hosts_certificate: hosts_certificate.map_err(|it| Status::internal(format!("{it:#}")))?,
    })
}

/// Checks a tower that is to be enrolled.
pub async fn parse(instance: &Arc<Instance>, tower: EnrolledTower) -> Result<Enrolment, Status> {
    list(instance, &Choices::default())?;
    let EnrolledTower { address, port, certificate, pay_to } = tower;
    let (config, pay_to) = (instance.config.clone(), parse_address(&pay_to, &instance.config)?);
    let check = move || {
        let address = address.parse().map_err(anyhow::Error::msg)?;
        ensure!((1..=u16::MAX.into()).contains(&port), "{port} is not a port");
        ensure!(certificate.len() <= MAX_CERTIFICATE_BYTES, "the tower's certificate is too long");
        ensure_apart(&address, &config)?;
        let tower =
            Enrolment { address, port: port as u16, certificate, pay_to: pay_to.to_string() };
        tower.tls(&config).map(|_| tower)
    };
    let checked = tokio::task::spawn_blocking(check).await.expect("it does not panic");
    checked.map_err(|error| Status::invalid_argument(format!("{error:#}")))
}

impl Choices {
    pub(crate) fn add_tower(&mut self, tower: Enrolment) -> Result<()> {
        if !self.towers.contains(&tower) {
            let is_twin = |it: &&Enrolment| {
                it.endpoint() == tower.endpoint() || it.certificate == tower.certificate
            };
            if let Some(twin) = self.towers.iter().find(is_twin).map(Enrolment::endpoint) {
                anyhow::bail!(
                    "{twin} is a tower already; to replace it, run `picket tower remove {twin}`, and then \
                     this command again"
                );
            }
            ensure!(
                self.towers.len() < MAX_TOWERS,
                "there are {MAX_TOWERS} towers; remove one first"
            );
            self.towers.push(tower);
        }
        Ok(())
    }

    pub(crate) fn remove_tower(&mut self, name: &str) {
        self.towers.retain(|it| it.endpoint().to_string() != name);
    }
}

impl From<&Enrolment> for EnrolledTower {
    fn from(tower: &Enrolment) -> Self {
        let Enrolment { address, port, certificate, pay_to } = tower.clone();
        EnrolledTower { address: address.to_string(), port: port.into(), certificate, pay_to }
    }
}
