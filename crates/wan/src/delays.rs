//! How far apart the sites are, and the shortest wait that this allows.

use std::{fs, io, path::Path, str::FromStr, time::Duration};

/// A place on the network, from 0. Replica `n` stands at site `n`.
pub type Site = usize;

/// The one-way delay from each site to each. As text: a square of milliseconds, a row a line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delays(Vec<Vec<Duration>>);

/// Why a table of delays cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum InvalidDelays {
    /// The file cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A cell is not a delay.
    #[error("{0:?} is not a number of milliseconds")]
    Cell(String),
    /// The table is empty, or a row is too long or too short.
    #[error("the delays must form a square: one line for each site, one column for each site")]
    Shape,
}

/// The shortest wait that the worst site can have, and the leader that gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Floor {
    /// The best place for the leader.
    pub leader: Site,
    /// The worst site's wait.
    pub wait: Duration,
}

impl Delays {
    /// The reference network: seven sites, 20 to 80 ms apart.
    pub fn reference() -> Self {
        include_str!("../wan7.csv").parse().expect("the built-in table is valid")
    }

    /// Sites with no delay between them.
    pub fn none(sites: usize) -> Self {
        Self(vec![vec![Duration::ZERO; sites]; sites])
    }

    /// Reads a CSV file.
    pub fn load(path: &Path) -> Result<Self, InvalidDelays> {
        fs::read_to_string(path)?.parse()
    }

    /// How many sites there are.
    pub fn sites(&self) -> usize {
        self.0.len()
    }

    /// The time that a byte takes from one site to another.
    pub fn one_way(&self, from: Site, to: Site) -> Duration {
        self.0[from][to]
    }

    /// The three hops of a transfer from `site`: to the leader, on to the replicas, and back as
    /// the last vote of a majority. The replicas stand at the first `replicas` sites.
    pub fn three_hops(&self, site: Site, leader: Site, replicas: usize) -> Duration {
        let vote = |voter| self.one_way(leader, voter) + self.one_way(voter, site);
        let mut votes: Vec<_> = (0..replicas).map(vote).collect();
        votes.sort_unstable();
        self.one_way(site, leader) + votes[replicas / 2]
    }

    /// The worst site's [`three_hops`](Self::three_hops) with the best leader.
    pub fn floor(&self, replicas: usize) -> Floor {
        let floor_with = |leader| {
            let waits = (0..replicas).map(|site| self.three_hops(site, leader, replicas));
            Floor { leader, wait: waits.max().unwrap_or_default() }
        };
        (0..replicas).map(floor_with).min_by_key(|floor| floor.wait).expect("at least one replica")
    }
}

impl FromStr for Delays {
    type Err = InvalidDelays;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let cell = |text: &str| {
            let ms = text.trim().parse::<f64>().ok().filter(|ms| (0.0..=3.6e6).contains(ms));
            let delay = ms.map(|ms| Duration::from_nanos((ms * 1e6).round() as u64));
            delay.ok_or_else(|| InvalidDelays::Cell(text.to_owned()))
        };
        let lines = text.lines().filter(|line| !line.trim().is_empty());
        let rows: Vec<Vec<_>> =
            lines.map(|line| line.split(',').map(cell).collect()).collect::<Result<_, _>>()?;
        if rows.is_empty() || rows.iter().any(|row| row.len() != rows.len()) {
            return Err(InvalidDelays::Shape);
        }
        Ok(Self(rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reference_floor_is_115_ms_with_the_leader_at_site_3() {
        let floor = Floor { leader: 3, wait: Duration::from_millis(115) };
        assert_eq!(Delays::reference().floor(7), floor);
    }

    #[test]
    fn malformed_tables_are_refused() {
        for text in ["", "0,1\n1", "0,1", "0,x\n1,0", "0,-1\n1,0", "0,NaN\n1,0"] {
            assert!(text.parse::<Delays>().is_err(), "{text:?}");
        }
        let delays: Delays = "0, 1.5\r\n2,0\r\n\r\n".parse().unwrap();
        assert_eq!(delays.one_way(0, 1), Duration::from_micros(1500));
    }
}
