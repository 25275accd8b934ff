//! Line plots as SVG.

use std::ops::Range;

use plotters::chart::SeriesLabelPosition::{UpperLeft, UpperRight};
use plotters::prelude::*;

const COLORS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(0, 158, 115), RGBColor(213, 94, 0), RGBColor(120, 94, 240)];

/// Named lines over one pair of axes, with shaded and labelled stretches behind them.
#[derive(Default)]
pub struct Plot {
    pub title: String,
    pub x_label: &'static str,
    pub y_label: &'static str,
    pub logarithmic: bool,
    /// For a few points that rise to the right: each gets a dot, and the legend moves left.
    pub rising: bool,
    pub lines: Vec<(String, Vec<(f64, f64)>)>,
    pub marks: Vec<(String, Range<f64>)>,
}

impl Plot {
    pub fn to_svg(&self) -> anyhow::Result<String> {
        let mut svg = String::new();
        self.draw(&SVGBackend::with_string(&mut svg, (960, 320)).into_drawing_area())?;
        Ok(svg)
    }

    fn draw(&self, area: &DrawingArea<SVGBackend, plotters::coord::Shift>) -> anyhow::Result<()> {
        // A logarithmic axis is a linear one of exponents, from 1 upwards.
        let height = |y: f64| if self.logarithmic { y.max(1.0).log10() } else { y };
        let points = || self.lines.iter().flat_map(|(_, points)| points);
        let right = points().map(|(x, _)| *x).fold(1.0, f64::max);
        let top = points().map(|(_, y)| height(*y)).fold(1e-3, f64::max) * 1.2;
        let y_text = |y: &f64| match self.logarithmic {
            true => format!("{:.0}", 10f64.powf(*y)),
            false => format!("{}", (y * 1e3).round() / 1e3),
        };

        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(area)
            .caption(&self.title, ("sans-serif", 20))
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(64)
            .build_cartesian_2d(0.0..right, 0.0..top)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .label_style(("sans-serif", 15))
            .x_desc(self.x_label)
            .y_desc(self.y_label)
            .y_labels(6)
            .x_label_formatter(&|x| format!("{x}"))
            .y_label_formatter(&y_text)
            .draw()?;
        for (label, span) in &self.marks {
            let end = span.end.max(span.start + right / 400.0);
            let shade = Rectangle::new([(span.start, 0.0), (end, top)], RED.mix(0.12).filled());
            chart.draw_series([shade])?;
            chart.draw_series([Text::new(label.clone(), (span.start, top), ("sans-serif", 14))])?;
        }
        for ((name, points), color) in self.lines.iter().zip(COLORS.into_iter().cycle()) {
            let style = color.filled().stroke_width(2);
            let line = LineSeries::new(points.iter().map(|(x, y)| (*x, height(*y))), style);
            chart
                .draw_series(line.point_size(if self.rising { 3 } else { 0 }))?
                .label(name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend
            .position(if self.rising { UpperLeft } else { UpperRight })
            .label_font(("sans-serif", 15))
            .background_style(WHITE.mix(0.8))
            .draw()?;
        Ok(area.present()?)
    }
}
