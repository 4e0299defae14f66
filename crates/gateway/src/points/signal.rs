//! What a point can mean.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Signal {
    In(Input),
    Out(Output),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    MeterP,
    MeterQ,
    Charge,
    Breaker,
    Outage,
    Tie,
}

/// Changes are sent in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Output {
    Flag(Flag),
    Figure(Figure),
    /// Of the running period, or of the `next`.
    Order {
        next: bool,
        order: Order,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Flag {
    Online,
    Alarm,
    Trouble,
    BadInput,
    UnsafeBand,
    Certified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Figure {
    Life,
    Incarnation,
    Mode,
    Result,
    ResultCycle,
    Shortfall,
}

/// An axis is 0 for P and 1 for Q.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Order {
    Setpoint {
        axis: usize,
    },
    /// An `end` of the voltage band is 0 for the low one.
    Device {
        end: Option<usize>,
        axis: usize,
    },
    Start,
    Cycle,
}

/// Every signal, by its name in the points file.
pub static SIGNALS: LazyLock<Vec<(String, Signal)>> = LazyLock::new(|| {
    let flag = |it| Signal::Out(Output::Flag(it));
    let figure = |it| Signal::Out(Output::Figure(it));
    let device = |end, axis| Order::Device { end, axis };
    let plain = [
        ("online", flag(Flag::Online)),
        ("alarm", flag(Flag::Alarm)),
        ("trouble", flag(Flag::Trouble)),
        ("bad_input", flag(Flag::BadInput)),
        ("unsafe_band", flag(Flag::UnsafeBand)),
        ("certified", flag(Flag::Certified)),
        ("life", figure(Figure::Life)),
        ("incarnation", figure(Figure::Incarnation)),
        ("mode", figure(Figure::Mode)),
        ("result", figure(Figure::Result)),
        ("result_cycle", figure(Figure::ResultCycle)),
        ("shortfall", figure(Figure::Shortfall)),
        ("meter_p", Signal::In(Input::MeterP)),
        ("meter_q", Signal::In(Input::MeterQ)),
        ("charge", Signal::In(Input::Charge)),
        ("breaker", Signal::In(Input::Breaker)),
        ("outage", Signal::In(Input::Outage)),
        ("tie", Signal::In(Input::Tie)),
    ];
    let orders = [
        ("cycle", Order::Cycle),
        ("period", Order::Start),
        ("setpoint_p", Order::Setpoint { axis: 0 }),
        ("setpoint_q", Order::Setpoint { axis: 1 }),
        ("p", device(None, 0)),
        ("q", device(None, 1)),
        ("p_low", device(Some(0), 0)),
        ("q_low", device(Some(0), 1)),
        ("p_high", device(Some(1), 0)),
        ("q_high", device(Some(1), 1)),
    ];
    let mut all = Vec::from(plain.map(|(name, signal)| (name.to_owned(), signal)));
    for (prefix, next) in [("", false), ("next_", true)] {
        all.extend(orders.map(|(name, order)| {
            let signal = Signal::Out(Output::Order { next, order });
            (format!("{prefix}{name}"), signal)
        }));
    }
    all
});

impl Signal {
    pub fn called(name: &str) -> Option<Self> {
        let found = SIGNALS.iter().find(|it| it.0.eq_ignore_ascii_case(name));
        found.map(|it| it.1)
    }

    pub fn name(self) -> &'static str {
        let found = SIGNALS.iter().find(|it| it.1 == self);
        &found.expect("every signal is listed").0
    }

    pub fn is_input(self) -> bool {
        matches!(self, Self::In(_))
    }

    /// Whether it is on or off, and not a number.
    pub fn is_state(self) -> bool {
        matches!(
            self,
            Self::In(Input::Breaker | Input::Outage | Input::Tie) | Self::Out(Output::Flag(_))
        )
    }

    /// Whether it is about one device, branch or tie.
    pub fn needs_name(self) -> bool {
        match self {
            Self::In(input) => !matches!(input, Input::MeterP | Input::MeterQ),
            Self::Out(Output::Order { order, .. }) => matches!(order, Order::Device { .. }),
            Self::Out(_) => false,
        }
    }
}
