//! Three real `picket store` services. Build `picket` first: the tests find it beside themselves.

mod damage;
mod faults;
mod fixture;
mod history;
mod level;
mod load;
mod members;
mod names;
mod old_disks;
mod orders;
mod restarts;
mod reverts;
mod rolling;
mod space;
mod start_up;
mod torture;
mod volumes;
