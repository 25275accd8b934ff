//! The distributions that a workload's *dist* fields are drawn from.

use rand::Rng;
use rand_distr::{Exp1, StandardNormal};
use serde::Deserialize;

/// A distribution over non-negative numbers, in the unit of the field that holds it.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Dist(Vec<Part>);

#[derive(Clone, Debug, Deserialize)]
struct Part {
    weight: Option<f64>,
    max: Option<f64>,
    #[serde(flatten)]
    shape: Shape,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Shape {
    Fixed(f64),
    Uniform([f64; 2]),
    LogUniform([f64; 2]),
    Lognormal([f64; 2]),
    Exp(f64),
}

const SHAPES: [&str; 5] = ["fixed", "uniform", "log_uniform", "lognormal", "exp"];

impl Dist {
    /// Always `value`.
    pub fn fixed(value: f64) -> Self {
        Self(vec![Part { weight: None, max: None, shape: Shape::Fixed(value) }])
    }

    /// One draw.
    pub fn draw(&self, rng: &mut impl Rng) -> f64 {
        let mut left: f64 = rng.random();
        let chosen = self.0.iter().find(|part| {
            left -= part.weight();
            left < 0.0
        });
        chosen.unwrap_or(&self.0[0]).draw(rng)
    }

    /// The largest possible draw, if there is one.
    pub fn largest(&self) -> Option<f64> {
        let possible = self.0.iter().filter(|part| part.weight() > 0.0);
        Some(possible.map(Part::largest).fold(0.0, f64::max)).filter(|bound| bound.is_finite())
    }
}

impl Part {
    fn weight(&self) -> f64 {
        self.weight.unwrap_or(1.0)
    }

    fn draw(&self, rng: &mut impl Rng) -> f64 {
        let value = match self.shape {
            Shape::Fixed(value) => value,
            Shape::Uniform([low, high]) => rng.random_range(low..=high),
            Shape::LogUniform([low, high]) => {
                rng.random_range(low.ln()..=high.ln()).exp().clamp(low, high)
            }
            Shape::Lognormal([median, sigma]) => {
                median * (sigma * rng.sample::<f64, _>(StandardNormal)).exp()
            }
            Shape::Exp(mean) => mean * rng.sample::<f64, _>(Exp1),
        };
        value.min(self.largest())
    }

    fn largest(&self) -> f64 {
        let natural = match self.shape {
            Shape::Fixed(high) | Shape::Uniform([_, high]) | Shape::LogUniform([_, high]) => high,
            Shape::Lognormal(_) | Shape::Exp(_) => f64::INFINITY,
        };
        natural.min(self.max.unwrap_or(f64::INFINITY))
    }

    fn parse(value: toml::Value) -> Result<Self, String> {
        let one_shape = || format!("a distribution is a table with one of {}", SHAPES.join(", "));
        let table = value.as_table().ok_or_else(one_shape)?;
        let shapes: Vec<&str> =
            table.keys().map(String::as_str).filter(|k| !["weight", "max"].contains(k)).collect();
        if let Some(unknown) = shapes.iter().find(|key| !SHAPES.contains(key)) {
            return Err(format!("unknown field `{unknown}`: {}", one_shape()));
        }
        if shapes.len() != 1 {
            return Err(one_shape());
        }
        let part: Self = value.try_into().map_err(|error| error.message().to_owned())?;
        let (numbers, in_order) = match part.shape {
            Shape::Fixed(x) | Shape::Exp(x) => ([x, x], true),
            Shape::Lognormal(pair) => (pair, true),
            Shape::Uniform([low, high]) => ([low, high], low <= high),
            Shape::LogUniform([low, high]) => ([low, high], 0.0 < low && low <= high),
        };
        let mut numbers = numbers.into_iter().chain(part.weight).chain(part.max);
        if !numbers.all(|x| x.is_finite() && x >= 0.0) {
            return Err("a distribution's numbers must be finite and not negative".into());
        }
        if !in_order {
            return Err("a range goes from low to high, and starts above 0 for log_uniform".into());
        }
        Ok(part)
    }
}

impl TryFrom<toml::Value> for Dist {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let values = match value {
            toml::Value::Array(values) => values,
            single => vec![single],
        };
        let parts = values.into_iter().map(Part::parse).collect::<Result<Vec<_>, _>>()?;
        super::limits::adds_up_to_one("a mixture's weights", parts.iter().map(Part::weight))?;
        Ok(Self(parts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::seed::{Purpose, Seed};

    fn parse(text: &str) -> Result<Dist, String> {
        Dist::try_from(text.parse::<toml::Value>().unwrap())
    }

    fn sorted_draws(text: &str) -> Vec<f64> {
        let (dist, mut rng) = (parse(text).unwrap(), Seed(1).rng(Purpose::Payment, 0));
        let mut draws: Vec<f64> = (0..20_000).map(|_| dist.draw(&mut rng)).collect();
        draws.sort_by(f64::total_cmp);
        draws
    }

    #[test]
    fn each_form_has_its_median() {
        for (text, median) in [
            ("{ fixed = 7 }", 7.0),
            ("{ uniform = [10, 30] }", 20.0),
            ("{ log_uniform = [1, 100] }", 10.0),
            ("{ lognormal = [60, 1.0], max = 5000 }", 60.0),
            ("{ exp = 10 }", 6.93),
            ("[{ weight = 0.25, fixed = 0 }, { weight = 0.75, uniform = [1, 4] }]", 2.0),
        ] {
            let drawn = sorted_draws(text)[10_000];
            assert!((drawn / median - 1.0).abs() < 0.05, "{text} has median {drawn}");
        }
    }

    #[test]
    fn draws_above_the_maximum_become_it() {
        let draws = sorted_draws("{ lognormal = [10, 1.0], max = 10 }");
        assert_eq!(draws[11_000], 10.0);
        assert_eq!(draws[19_999], 10.0);
    }

    #[test]
    fn only_bounded_forms_have_a_largest_draw() {
        assert_eq!(parse("{ uniform = [1, 3] }").unwrap().largest(), Some(3.0));
        assert_eq!(parse("{ exp = 1 }").unwrap().largest(), None);
    }

    #[test]
    fn nonsense_is_refused() {
        for text in [
            "{ pareto = 2 }",
            "{ fixed = 1, exp = 1 }",
            "{ fixed = 1, min = 0 }",
            "{ uniform = [3, 1] }",
            "{ log_uniform = [0, 1] }",
            "{ exp = -1 }",
            "{ exp = nan }",
            "[{ weight = 0.5, fixed = 1 }]",
            "[]",
        ] {
            assert!(parse(text).is_err(), "{text} was accepted");
        }
    }
}
