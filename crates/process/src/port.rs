//! Typed handles on a process's ports.

use std::marker::PhantomData;

use crate::Element;

macro_rules! port {
    ($(#[$doc:meta])* $port:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug)]
        pub struct $port<T: Element = u8> {
            pub(crate) number: usize,
            pub(crate) name: &'static str,
            element: PhantomData<T>,
        }

        impl<T: Element> $port<T> {
            /// The port with this number. Network files may use its number or its name.
            pub const fn new(number: usize, name: &'static str) -> Self {
                Self { number, name, element: PhantomData }
            }

            /// Port `index` of the row of like ports that starts at this one.
            #[inline]
            pub const fn nth(self, index: usize) -> Self {
                Self::new(self.number + index, self.name)
            }

            /// The port's number.
            pub const fn number(self) -> usize {
                self.number
            }
        }
    };
}

port! {
    /// An input port whose tokens are arrays of `T`.
    In
}
port! {
    /// An output port whose tokens are arrays of `T`.
    Out
}

/// Where a sink writes the bytes that it saves. See [`Declaration::sink`](crate::Declaration::sink).
pub const SAVED: Out = Out::new(0, "saved");

/// Where a live source reads what was fed to it. See [`Declaration::live`](crate::Declaration::live).
pub const FED: In = In::new(0, "fed");
